#pragma once

#include "tests/sim/scripts/script.hpp"

namespace landfall::sim {

/// Four ranks lose their links to four others, so 16 busy pairs share four relays.
inline void share_four_relays(std::uint32_t sockets, std::uint64_t seed) {
  constexpr Rank size = 12;
  SCOPED_TRACE(fmt::format("{} sockets, seed {}", sockets, seed));
  Script script(
      {.size = size, .config = {.eager_bytes = 500, .max_sockets = sockets}, .seed = seed});
  for (const Rank one : ranks(0, 4)) {
    for (const Rank other : ranks(4, 8)) script.cut_both_ways(one, other, 100s);
  }
  for (Rank round = 0; round < 30; ++round) {
    for (const Rank from : ranks(0, size)) {
      for (const Rank to : ranks(0, size))
        script.transfer(from, to, (round + from + to) % 4 == 0 ? 2000 : 8);
    }
    script.run_for(500ms);
  }
  script.run_for(outage);
  EXPECT_THAT(script.losses(), IsEmpty());
}

}  // namespace landfall::sim

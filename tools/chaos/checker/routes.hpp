#pragma once

#include <array>
#include <map>

#include "chaos/checker/spans.hpp"
#include "chaos/record/fault.hpp"

namespace landfall::chaos {

/// Which ranks could reach which, directly or through any chain of relays.
class Routes {
 public:
  /// A time in which a rank could relay.
  struct Relay {
    Rank rank = 0;
    Span span;
  };

  Routes() = default;
  /// Each of `breaks` closes its links both ways, since TCP needs both.
  Routes(const std::vector<Fault>& breaks, const std::vector<Relay>& relays);

  /// The parts of `within` in which there was no route.
  [[nodiscard]] std::vector<Span> gaps(Rank a, Rank b, Span within) const;

 private:
  struct Network {
    RankSet relays = 0;
    std::array<RankSet, most_ranks> broken{};

    [[nodiscard]] bool connects(Rank a, Rank b) const;
  };

  std::map<Micros, Network> since_;
};

}  // namespace landfall::chaos

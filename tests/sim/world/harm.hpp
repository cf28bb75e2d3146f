#pragma once

#include <array>
#include <string>

#include "tests/sim/world/world.hpp"

namespace landfall::sim {

/// What a firewall or a relay does to one end of a single connection, while the others pass.
struct Harm {
  enum class Kind {
    drop,       ///< All that it sends, with TCP's acknowledgements.
    drop_data,  ///< TCP's own packets pass.
    swallow,    ///< A relay acknowledges it and drops it.
    reset,
    forget,  ///< It breaks, and the far end is not told until it next sends something.
    delay,   ///< Its first two packets.
    // These keep a call from connecting.
    drop_syn,
    refuse,
    none,
  };

  Kind kind = Kind::none;
  std::size_t spared_bytes = 0;  ///< It begins with the write that goes beyond these.
  Time until = never;            ///< When drops and delays end. The rest cannot be undone.
  Duration delay{};
  bool is_of_callee = false;  ///< Which end of a new connection it is done to.

  [[nodiscard]] std::string describe() const {
    constexpr std::array names{"dropped",   "robbed of data", "swallowed", "reset",
                               "forgotten", "delayed",        "ignored",   "refused"};
    return fmt::format("{} after {} B", names.at(static_cast<std::size_t>(kind)), spared_bytes);
  }
};

}  // namespace landfall::sim

#pragma once

#include <cstdint>
#include <string>

#include "landfall/handler.hpp"
#include "landfall/types.hpp"

namespace landfall {

struct PeerEvent {
  enum class Kind : std::uint8_t {
    lost,        ///< Operations that name the peer fail until both sides readmit each other.
    left,        ///< The peer closed its node.
    ready,       ///< A replacement has joined, or the lost peer asks to resume: `readmit` it.
    readmitted,  ///< A fresh session has begun.
    replaced,    ///< This process has been replaced or retired. Every operation fails.
  };

  Kind kind;
  Rank peer;
  std::uint32_t generation;  ///< Of the peer's process: 0 at first, higher after each restart.
  std::string cause;
};

using PeerEventHandler = detail::Handler<const PeerEvent&>;

}  // namespace landfall

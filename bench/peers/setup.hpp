#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace landfall::bench {

/// What a peer's messaging thread does when it finds nothing to do.
enum class Wait : std::uint8_t { spin, nap, sleep };

/// How a runtime might be built around a peer. The options in main.cpp explain each field.
struct Setup {
  Wait wait = Wait::spin;
  unsigned nap_us = 30;
  unsigned lanes = 1;
  bool by_peer = false;
  std::uint64_t record_lane_bytes = 0;
  unsigned reserve = 0;
  bool direct = false;
  std::uint64_t chunk_bytes = 0;
  unsigned cap = 0;
  std::string congestion{};
  bool confirm = false;
  bool probe = false;
  bool detect_failures = false;

  /// The rank's cores, reserved ones included.
  std::vector<unsigned> cores{};

  [[nodiscard]] unsigned all_lanes() const { return lanes + (record_lane_bytes > 0 ? 1 : 0); }
};

}  // namespace landfall::bench

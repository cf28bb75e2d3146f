#pragma once

#include <cstdint>

namespace landfall::launch {

/// What the network does to packets between two ranks, besides the rate of their links.
struct Paths {
  static constexpr unsigned jumbo_mtu = 9000;

  std::uint64_t path_bits_per_second = 0;  ///< From one rank to another. 0: no cap.
  std::uint64_t flow_bits_per_second = 0;  ///< For each direction of a connection. 0: no cap.
  unsigned delay_us = 0;                   ///< Each way.
  unsigned stall_us = 0;                   ///< The mean of a delayed link's stalls.
  double loss_percent = 0;                 ///< Of packets, each way.
  unsigned mtu = jumbo_mtu;
  bool has_bands = false;  ///< A packet with a socket's priority passes others at its sender.

  [[nodiscard]] bool capped() const { return path_bits_per_second + flow_bits_per_second > 0; }
  bool operator==(const Paths&) const = default;
};

}  // namespace landfall::launch

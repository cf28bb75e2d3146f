#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "member.hpp"

namespace landfall::programs {

using Figures = std::map<std::string, double>;
using Bytes = std::vector<std::byte>;

/// What passes between rank 0 and each of its slow peers.
struct FanShape {
  std::vector<unsigned> peer_mbit_s{200};  ///< The peers take these rates in turn.
  std::size_t tile_bytes = 4 << 20;
  std::size_t tiles = 1;  ///< In a round.
  unsigned rounds = 3;
};

// Every rank runs an experiment, and rank 0 has its figures. main.cpp says what each one measures.
Figures urgent_record(const Node& node);
Figures shared_link(const Node& node);
Figures size_step(const Node& node);
Figures after_pause(const Node& node);
Figures shallow_port(const Node& node);
Figures scatter(const Node& node, const FanShape& shape);
Figures gather(const Node& node, const FanShape& shape);

inline constexpr std::size_t largest_payload_bytes = 4 << 20;

/// The contents of message `number`, which both ends can work out. They stay valid.
std::span<const std::byte> payload(std::uint64_t number, std::size_t bytes);
/// Ends the process unless this is message `number`. It then spoils the buffer, so that stale
/// contents cannot pass for the next message.
void verify(std::uint64_t number, Bytes& received);

/// Returns once every rank has called it.
void meet(const Node& node);

inline double microseconds(Clock::duration time) {
  return std::chrono::duration<double, std::micro>(time).count();
}

inline double percentile(std::vector<double> samples, std::size_t percent) {
  std::ranges::sort(samples);
  return samples.at(samples.size() * percent / 100);
}

}  // namespace landfall::programs

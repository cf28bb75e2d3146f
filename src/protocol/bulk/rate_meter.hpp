#pragma once

#include <cstdint>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// What arrived, from all peers, between one chunk's issue and its own arrival. Both moments are
/// at arrivals, so unlike a fixed period it does not matter whether chunks come in bunches.
struct RateSample {
  std::uint64_t chunk_bytes = 0;
  std::uint64_t arrived_bytes = 0;
  Duration elapsed{};

  [[nodiscard]] double bytes_per_second() const {
    return static_cast<double>(arrived_bytes) /
           std::chrono::duration<double>(elapsed + 1ns).count();
  }
};

/// The mean of some samples.
class RateMeter {
 public:
  void add(const RateSample& sample) {
    bytes_ += sample.chunk_bytes;
    arrived_bytes_ += sample.arrived_bytes;
    elapsed_ += sample.elapsed;
  }

  /// Makes the samples so far count for less than those to come.
  void fade() {
    arrived_bytes_ -= arrived_bytes_ / 4;
    elapsed_ -= elapsed_ / 4;
  }

  /// Of the chunks that were sampled.
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  [[nodiscard]] double bytes_per_second() const {
    return static_cast<double>(arrived_bytes_) / std::chrono::duration<double>(elapsed_).count();
  }

 private:
  std::uint64_t bytes_ = 0;
  std::uint64_t arrived_bytes_ = 0;
  Duration elapsed_{1};
};

}  // namespace landfall::protocol

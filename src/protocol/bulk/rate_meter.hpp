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
};

/// The mean of some samples.
class RateMeter {
 public:
  void add(const RateSample& sample) {
    bytes_ += sample.chunk_bytes;
    arrived_bytes_ += sample.arrived_bytes;
    elapsed_ += sample.elapsed;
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

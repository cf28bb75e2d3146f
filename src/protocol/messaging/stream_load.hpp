#pragma once

#include <cstdint>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// Whether small messages pass so fast, in one direction, that their bytes would fill the engine's
/// thread. A burst does not count, since it is over before the movers could help.
class StreamLoad {
 public:
  explicit StreamLoad(const BundleRules& rules) : rules_(rules) {}

  void note_message(std::uint64_t size, Time now) {
    if (!rules_.suit(size) || (bytes_ += size) < rules_.heavy_bytes) return;
    if (now - counted_since_ <= rules_.heavy_within) heavy_until_ = now + 2 * rules_.heavy_within;
    bytes_ = 0;
    counted_since_ = now;
  }
  [[nodiscard]] bool is_heavy(Time now) const {
    return now < heavy_until_ || rules_.heavy_bytes == 0;
  }

 private:
  const BundleRules& rules_;
  std::uint64_t bytes_ = 0;
  Time counted_since_{};
  Time heavy_until_{};
};

}  // namespace landfall::protocol

#pragma once

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {

/// From when on `observer` must take nothing from the process `old`: once it has heard of a newer
/// one, and once a newer one's `join` has returned, even if `observer` was paused or cut off.
class Fence {
 public:
  Fence(const Inquiry& inquiry, const Life& observer, const Life& old);

  [[nodiscard]] bool rejects_at(Micros at_us) const {
    return at_us > heard_us_ || at_us > joined_us_;
  }

 private:
  Micros heard_us_;
  Micros joined_us_ = never;
};

}  // namespace landfall::chaos

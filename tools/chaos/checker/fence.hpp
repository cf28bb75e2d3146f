#pragma once

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {

/// From when on `observer` must take nothing from the process `old`: once it has heard of a newer
/// one, and once a newer one's `join` has returned, even if `observer` was paused or cut off.
class Fence {
 public:
  Fence(const Inquiry& inquiry, const Life& observer, const Life& old);

  [[nodiscard]] bool rejects_at(Micros at_us) const;

 private:
  /// The contract's one exception takes both of these: the observer reaches the old process, still
  /// running, and nobody who knows of the new one.
  [[nodiscard]] bool lately_reached_old_process(Micros at_us) const;
  [[nodiscard]] bool reaches_an_informed_process_at(Micros at_us) const;

  const Inquiry& inquiry_;
  const Life& observer_;
  const Life& old_;
  Micros heard_us_;
  Micros joined_us_ = never;
};

}  // namespace landfall::chaos

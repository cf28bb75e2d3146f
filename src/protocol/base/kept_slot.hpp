#pragma once

#include "protocol/base/operation.hpp"

namespace landfall::protocol {

/// Recycles an operation, but while this lives its slot is kept for the thread's next post. Most
/// callbacks post, and several workers would otherwise fight over the pool's one free list.
class KeptSlot {
 public:
  explicit KeptSlot(Operation& finished);
  KeptSlot(const KeptSlot&) = delete;
  KeptSlot& operator=(const KeptSlot&) = delete;
  ~KeptSlot();
};

}  // namespace landfall::protocol

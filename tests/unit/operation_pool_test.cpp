#include <gtest/gtest.h>

#include "protocol/base/operation.hpp"

namespace landfall::protocol {
namespace {

/// An id's upper half counts the uses of the slot in its lower half. A program that has one
/// operation at a time uses the same slot for each.
TEST(OperationPool, TakesNoSlotAgainWhoseIdsAreUsedUp) {
  Operation* const last = Operation::allocate(Operation::Kind::send);
  const auto slot = static_cast<std::uint32_t>(last->id);
  last->id = std::uint64_t{UINT32_MAX} << 32 | slot;
  last->recycle();

  Operation* const next = Operation::allocate(Operation::Kind::send);
  EXPECT_NE(static_cast<std::uint32_t>(next->id), slot);
  next->recycle();
}

}  // namespace
}  // namespace landfall::protocol

#pragma once

#include "protocol/base/operation.hpp"

namespace landfall::detail {

/// As `Operation::call_back`, but of the callbacks that answer a failure by calling `exit`, only
/// one gets through. A loss fails many operations at once, and glibc before 2.41 can crash when two
/// threads run the exit handlers.
void call_back_with_one_exit(protocol::Operation& operation);

}  // namespace landfall::detail

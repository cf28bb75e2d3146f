#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/base/operation.hpp"

namespace landfall::detail {

/// Runs the program's code that hears of a failure. Of all such code that answers by calling
/// `exit`, only one gets through. A loss is reported many times at once, and glibc before 2.41 can
/// crash when two threads run the exit handlers.
void with_one_exit(absl::FunctionRef<void()> report);
/// As `Operation::call_back`, and `with_one_exit` if it has failed.
void call_back_with_one_exit(protocol::Operation& operation);
/// Whether any such code runs on another thread, which may be about to give the process a status.
bool are_others_reporting();
/// Whether this thread is the one that got through, and all other such code has returned or is
/// held.
bool is_exiting_alone();

}  // namespace landfall::detail

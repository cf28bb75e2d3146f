// This test program's `operator new` can be told to throw std::bad_alloc.
#pragma once

#include <functional>

namespace landfall::test {

/// Runs `work` with its `nth` allocation failing, counted from 0 on this thread. Returns whether
/// it got that far. A std::bad_alloc from `work` is swallowed.
bool fail_allocation(int nth, const std::function<void()>& work);

/// Runs `work` again and again, with each of its allocations failing in turn, and calls `check`
/// after each failure. The last run has no failure. Returns the number of failures.
int fail_each_allocation(const std::function<void()>& work, const std::function<void()>& check);

/// From now on, every allocation fails on the threads of that name.
void fail_allocations_on(const char* thread_name);

}  // namespace landfall::test

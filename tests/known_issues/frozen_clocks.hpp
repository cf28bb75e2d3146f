#pragma once

#include <chrono>
#include <functional>

namespace landfall::test {

/// From now on, this process's clocks and timers leave out as much time as `frozen` returns, as in
/// a virtual machine that was paused and is not told. It is asked at every reading of a clock.
void leave_out_of_clocks(std::function<std::chrono::seconds()> frozen);

}  // namespace landfall::test

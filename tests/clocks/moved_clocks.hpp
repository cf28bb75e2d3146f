#pragma once

#include <chrono>
#include <ctime>

namespace landfall::test {

/// Only one clock can be moved.
void move_clock(clockid_t clock, std::chrono::seconds by);
/// From now on, any time of over 2 s in which no thread reads a clock shows as half a second.
void hide_pauses();

}  // namespace landfall::test

#pragma once

#include "tests/sim/choices.hpp"

namespace landfall::test {

/// Changes one of the next `messages` that the library's upper layers send in this process, before
/// it gets its checksum. The script says which, and how.
void tamper_with_one_of(unsigned messages, sim::Choices& script);

}  // namespace landfall::test

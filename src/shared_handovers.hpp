// Every source of the library begins with this. The standard library calls these hooks around the
// counts of a shared_ptr.
#pragma once

#include "landfall/handover.hpp"

// NOLINTBEGIN: the standard library chose the names
#define _GLIBCXX_SYNCHRONIZATION_HAPPENS_BEFORE(place) ::landfall::detail::hand_over_at(place)
#define _GLIBCXX_SYNCHRONIZATION_HAPPENS_AFTER(place) ::landfall::detail::take_over_at(place)
// NOLINTEND

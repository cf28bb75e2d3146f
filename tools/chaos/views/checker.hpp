#pragma once

#include <span>

#include "chaos/checker/checker.hpp"
#include "chaos/views/notes.hpp"

namespace landfall::chaos {

/// Adds to `verdict` where the records break the promises of views.
void judge_views(std::span<const ViewRecord> records, Verdict& verdict);

}  // namespace landfall::chaos

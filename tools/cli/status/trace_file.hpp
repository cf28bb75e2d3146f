#pragma once

#include <cstdint>
#include <ostream>
#include <vector>

#include "wire/observation.hpp"

namespace landfall::cli::status {

/// Indexed by rank.
using Traces = std::vector<std::vector<wire::TracedTransfer>>;

/// Writes the Trace Event format, which Perfetto opens. Each rank is a process, and each transfer a
/// slice with its steps inside. An arrow leads from a send to the match of its receive.
void write_trace(Traces traces, std::ostream& file);

}  // namespace landfall::cli::status

#pragma once

#include <string>

#include "cli/status/slowness.hpp"
#include "cli/status/wait_graph.hpp"

namespace landfall::cli::status {

/// What is slow, in sentences, and then the `rows` ranks and links that matter most.
std::string draw_top(const JobLoad& job, const Slowness& slow, std::size_t rows);
Json top_as_json(const JobLoad& job, const Slowness& slow, std::size_t rows);

}  // namespace landfall::cli::status

#pragma once

#include <string>
#include <vector>

#include "cli/status/diagnosis.hpp"

namespace landfall::cli::status {

/// The findings, then a row each for the `most_rows` ranks that matter most.
std::string summarize(const WaitGraph& graph, const std::vector<Finding>& findings,
                      std::size_t most_rows);
/// All that one rank reported.
std::string describe_rank(const WaitGraph& graph, Rank rank);

Json as_json(const WaitGraph& graph, const std::vector<Finding>& findings);

}  // namespace landfall::cli::status

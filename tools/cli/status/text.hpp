#pragma once

#include <string>
#include <vector>

#include "cli/status/wait_graph.hpp"

// The pieces of text that `status` and `top` have in common.
namespace landfall::cli::status {

/// "0-3,7 and 12 more", or "-" if there are none.
std::string list_ranks(const RankSet& ranks, std::size_t most_ranges = 8);
std::string name_ranks(const RankSet& ranks);
std::string size_text(double bytes);
std::string age_text(double milliseconds);

using Row = std::vector<std::string>;
/// Aligns the columns. The first row is the header.
std::string tabulate(const std::vector<Row>& rows);

}  // namespace landfall::cli::status

#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::bootstrap {

/// Expands Slurm's notation: "n[08-10,14],gpu1" is n08, n09, n10, n14 and gpu1. Throws `Exception`
/// on a malformed list, and on one of more than `max_ranks` names.
std::vector<std::string> expand_node_list(std::string_view list);

/// The text of a hosts file, from a node list and task counts such as "2(x3),1". Ranks are dealt
/// round-robin, up to `block_size` at a time. The default is Slurm's block distribution.
std::string hosts_from_slurm(std::string_view node_list, std::string_view tasks_per_node,
                             Rank block_size = max_ranks);

}  // namespace landfall::bootstrap

#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace landfall::membership {

/// Expands Slurm's notation: "n[08-10,14],gpu1" is n08, n09, n10, n14 and gpu1. Throws `Exception`
/// on a malformed list, and on one of more than `max_ranks` names.
std::vector<std::string> expand_node_list(std::string_view list);

/// The text of a hosts file, from a node list and task counts such as "2(x3),1".
std::string hosts_from_slurm(std::string_view node_list, std::string_view tasks_per_node);

}  // namespace landfall::membership

#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::starpu_mpi {

/// Passes that much time.
using Pause = std::function<void(std::chrono::milliseconds)>;

/// Gathers a text from each rank through the table of names that MPI's launcher keeps for PMIx.
/// That takes no call of MPI, so it needs no place among the program's calls, at any level of
/// threads.
///
/// `name` must be the same on these ranks, and new. It calls `on_started` before it waits for them,
/// unless there is no such table, in which case it returns nothing.
std::optional<std::vector<std::string>> gather_at_the_launcher(
    const std::string& name, const std::string& mine, Rank rank, Rank size,
    const std::function<void()>& on_started, const Pause& pause);

/// For a rank that got nothing from that call, and would wait for ever for one that did.
void fail_if_it_gathers_at_the_launcher(const std::string& name, Rank other);

}  // namespace landfall::starpu_mpi

#pragma once

#include <mpi.h>

#include <functional>

#include "landfall/options.hpp"
#include "launcher.hpp"

namespace landfall::starpu_mpi {

/// From the `LANDFALL_*` variables, but for those that give a rank or a way to join.
Options options_for(Rank rank, Rank size);

/// For a Landfall job that has the ranks of `job`. Joining with them starts an exchange,
/// calls `on_started`, and then needs `job` no more.
Options options_for(MPI_Comm job, const std::function<void(bool uses_mpi)>& on_started,
                    const Pause& pause);

/// It counts this one, and is 1 until the ranks have joined.
std::size_t ranks_on_this_host();

}  // namespace landfall::starpu_mpi

#pragma once

#include <mpi.h>

#include <cstdint>
#include <optional>
#include <vector>

// A rank need not use or free a communicator when the others do, but all make it together. So that
// is when it gets its name, from its parent's name and the number of that parent's children. This
// sends no message, so a rank that lacks this library may take part.
namespace landfall::starpu_mpi {

/// All members have the same name for a communicator, and another for each with the same members.
/// It has none if this library did not see it made.
std::optional<std::uint64_t> name_of(MPI_Comm communicator);

/// Names `job` and MPI's own communicators, if they have no names yet.
void name_the_first(MPI_Comm job);

/// All members have the same name for a barrier, whether they enter it through MPI or StarPU.
enum class BarrierName : std::uint64_t { none };  // NOLINT(performance-enum-size): it is a hash

BarrierName name_the_next_barrier(MPI_Comm communicator);
/// An `MPI_Barrier` that is part of the one that was named last.
int enter_the_named_barrier(MPI_Comm communicator);
/// True once, if the program is in the `MPI_Barrier` of that name.
bool claim_mpi_barrier(BarrierName name);

/// The rank in `whole` of each member, or `MPI_UNDEFINED`.
std::vector<int> ranks_in(MPI_Group whole, MPI_Comm communicator,
                          int (*group_of)(MPI_Comm, MPI_Group*) = MPI_Comm_group);
std::vector<int> world_ranks_of(MPI_Comm communicator);

std::uint64_t hash_of(const std::vector<int>& numbers);

}  // namespace landfall::starpu_mpi

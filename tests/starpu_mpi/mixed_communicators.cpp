// The cases about communicators.

#include <unistd.h>

#include <array>
#include <functional>

#include "mixed.hpp"

namespace {

/// Each way makes a communicator with the members of the world.
std::vector<std::function<void(MPI_Comm*)>> ways_to_a_twin() {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Group all = MPI_GROUP_NULL;
  MPI_Comm_group(world, &all);
  return {[=](MPI_Comm* twin) { MPI_Comm_dup(world, twin); },
          [=](MPI_Comm* twin) { MPI_Comm_split(world, 0, rank, twin); },
          [=](MPI_Comm* twin) { PMPI_Comm_split(world, 0, rank, twin); },
          [=](MPI_Comm* twin) { MPI_Comm_create(world, all, twin); },
          [=](MPI_Comm* twin) { MPI_Comm_create_group(world, all, 3, twin); },
          [=](MPI_Comm* twin) {
            MPI_Cart_create(world, 1, std::array{2}.data(), std::array{0}.data(), 0, twin);
          },
          [=](MPI_Comm* twin) {
            MPI_Comm between = MPI_COMM_NULL;
            MPI_Intercomm_create(MPI_COMM_SELF, 0, world, peer, 9, &between);
            MPI_Intercomm_merge(between, rank, twin);
          }};
}

/// Each solve leaves a message over, and in the first of three the receiver makes no transfer.
void twin_for_each_solve() {
  MPI_Comm without_rank_1 = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank == 0 ? 0 : MPI_UNDEFINED, 0, &without_rank_1);
  for (const auto& make : ways_to_a_twin()) {
    for (int solve = 1; solve <= 3; ++solve) {
      MPI_Comm twin = MPI_COMM_NULL;
      make(&twin);
      const Vector data(1, rank == 0 ? solve : 0);
      if (rank == 0) {
        send(data, 1, twin);
        send(Vector(1, -1), 1, twin);
      } else if (solve > 1) {
        receive(data, 1, twin);
        expect(data.holds_only(solve), "each solve gets its own message");
      }
      MPI_Comm_free(&twin);
    }
  }
}

/// Both exist at once, and rank 1 never uses the first.
void twins_on_different_ranks() {
  std::array<MPI_Comm, 2> twins{};
  for (MPI_Comm& twin : twins) MPI_Comm_dup(MPI_COMM_WORLD, &twin);
  if (rank == 0) {
    send(Vector(1, -1), 1, twins[0]);
    MPI_Comm_free(twins.data());
  }
  swap_ranks(twins[1]);
}

MPI_Comm between_the_ranks() {
  MPI_Comm between = MPI_COMM_NULL;
  MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, peer, 9, &between);
  return between;
}

void inter_transfer() {
  starpu_mpi_send(Vector(1, 0).handle, 0, 1, between_the_ranks());
  expect(false, "the send is refused");
}

void inter_barrier() {
  MPI_Comm between = between_the_ranks();
  if (rank == 1) {
    usleep(300'000);
    std::fclose(std::fopen("entered", "w"));
  }
  starpu_mpi_barrier(between);
  expect(access("entered", F_OK) == 0, "the barrier waits for the other group");
}

}  // namespace

Cases communicator_cases() {
  return {{"twin_for_each_solve", twin_for_each_solve},
          {"twins_on_different_ranks", twins_on_different_ranks},
          {"inter_transfer", inter_transfer},
          {"inter_barrier", inter_barrier}};
}

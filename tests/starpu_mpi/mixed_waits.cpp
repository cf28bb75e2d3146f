// The cases about what a wait, a barrier and the shutdown leave pending.

#include <unistd.h>

#include <atomic>
#include <chrono>

#include "mixed.hpp"

namespace {

using namespace std::chrono_literals;

std::atomic<int> completed = 0;
void count(void* /*unused*/) { ++completed; }

/// Rank 0's part of a swap. A barrier that comes long after the send need not wait for it, so this
/// returns false if the thread has lost its core between the two.
bool swap_before_a_barrier(const Vector& out, const Vector& in, MPI_Comm comm) {
  completed = 0;
  starpu_mpi_irecv_detached(in.handle, peer, 2, MPI_COMM_WORLD, count, nullptr);
  const auto start = std::chrono::steady_clock::now();
  starpu_mpi_issend_detached(out.handle, peer, 1, MPI_COMM_WORLD, count, nullptr);
  const bool is_in_time = std::chrono::steady_clock::now() - start < 10ms;
  starpu_mpi_barrier(comm);
  expect(!is_in_time || completed == 2, "both transfers have ended");
  return is_in_time;
}

/// Rank 1's halves follow a slow task. It is in `MPI_Barrier` meanwhile, if it is a member.
void swap_with_a_slow_rank(MPI_Comm comm) {
  static starpu_codelet slow;
  slow.cpu_funcs[0] = [](void**, void*) { usleep(1'500'000); };
  slow.nbuffers = 1;
  slow.modes[0] = STARPU_RW;
  for (int is_shown = 0; is_shown == 0; MPI_Bcast(&is_shown, 1, MPI_INT, 0, MPI_COMM_WORLD)) {
    const Vector data(1, 0);
    if (rank == 0) {
      is_shown = swap_before_a_barrier(data, Vector(1, 0), comm) ? 1 : 0;
      continue;
    }
    starpu_task_insert(&slow, STARPU_RW, data.handle, 0);
    starpu_mpi_irecv_detached(data.handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
    starpu_mpi_isend_detached(data.handle, peer, 2, MPI_COMM_WORLD, nullptr, nullptr);
    MPI_Barrier(comm);
  }
}

/// Rank 1 waits for a message that follows rank 0's barrier, so that must give up on it.
void outsider_waits_for_the_barrier() {
  const Vector data(1, rank);
  if (rank == 0) {
    starpu_mpi_issend_detached(data.handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
    starpu_mpi_barrier(MPI_COMM_SELF);
    return send(Vector(1, 0), 2);
  }
  receive(Vector(1, 0), 2);
  receive(data, 1);
  expect(data.holds_only(0), "the message has arrived");
}

/// Rank 0's send has ended by the time of its barrier, which must still wait for the late receive.
void barrier_after_a_quick_send() {
  for (int is_shown = 0; is_shown == 0; MPI_Bcast(&is_shown, 1, MPI_INT, 0, MPI_COMM_WORLD)) {
    const Vector out(1, 0);
    const Vector in(1, 0);
    if (rank == 1) {
      receive(in, 1);
      usleep(200'000);
      send(out, 1);
      continue;
    }
    completed = 0;
    starpu_mpi_irecv_detached(in.handle, peer, 1, MPI_COMM_WORLD, count, nullptr);
    const auto start = std::chrono::steady_clock::now();
    starpu_mpi_isend_detached(out.handle, peer, 1, MPI_COMM_WORLD, count, nullptr);
    while (completed == 0) usleep(10);
    starpu_mpi_wait_for_all(MPI_COMM_SELF);
    is_shown = completed == 2 ? 1 : 0;
    const bool may_have_begun_late = std::chrono::steady_clock::now() - start >= 100ms;
    expect(is_shown != 0 || may_have_begun_late, "the receive has ended");
  }
}

/// A send that the program has waited for is no new work, so the barrier leaves the receive.
void barrier_after_a_blocking_send() {
  const Vector late(1, rank);
  if (rank == 0) starpu_mpi_irecv_detached(late.handle, peer, 2, MPI_COMM_WORLD, nullptr, nullptr);
  swap_ranks();
  starpu_mpi_barrier(MPI_COMM_SELF);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) send(late, 2);
  expect(late.holds_only(1), "the message has arrived");
}

void request_holds_its_handle() {
  const Vector data(1, rank);
  starpu_mpi_req request = nullptr;
  (rank == 0 ? starpu_mpi_isend : starpu_mpi_irecv)(data.handle, &request, peer, 1, MPI_COMM_WORLD);
  starpu_mpi_wait_for_all(MPI_COMM_WORLD);
  expect(starpu_data_acquire_try(data.handle, STARPU_RW) != 0, "the request has the handle");
  starpu_mpi_wait(&request, MPI_STATUS_IGNORE);
  expect(data.holds_only(0), "the wait has released it");
}

/// Rank 1 receives only that one of two messages.
void receive_only(int tag) {
  const Vector data(1, 0);
  if (rank == 1) return receive(data, tag);
  send(data, 1);
  send(data, 2);
}

void forgotten_send() {
  static const auto* const data = new Vector(1, 0);  // To unregister it would wait.
  if (rank == 1) starpu_mpi_irecv_detached(data->handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
}

}  // namespace

Cases wait_cases() {
  return {{"barrier_waits_for_an_outsider", [] { swap_with_a_slow_rank(MPI_COMM_SELF); }},
          {"barrier_waits_for_a_member_in_mpi", [] { swap_with_a_slow_rank(MPI_COMM_WORLD); }},
          {"outsider_waits_for_the_barrier", outsider_waits_for_the_barrier},
          {"barrier_after_a_quick_send", barrier_after_a_quick_send},
          {"barrier_after_a_blocking_send", barrier_after_a_blocking_send},
          {"request_holds_its_handle", request_holds_its_handle},
          {"forgotten_first_receive", [] { receive_only(2); }},
          {"forgotten_last_receive", [] { receive_only(1); }},
          {"forgotten_send", forgotten_send}};
}

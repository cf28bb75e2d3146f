// The cases about order, barriers and memory. They need a budget of 4 MiB for early messages.

#include <unistd.h>

#include <array>
#include <atomic>
#include <deque>

#include "mixed.hpp"

namespace {

constexpr std::uint32_t mebibyte = (1 << 20) / sizeof(int);

std::atomic<int> completed = 0;

void send_detached(const Vector& data, int tag) {
  starpu_mpi_isend_detached(data.handle, peer, tag, MPI_COMM_WORLD, nullptr, nullptr);
}

void expect_turn(void* vector) {
  expect(static_cast<Vector*>(vector)->values[0] == completed++, "receives end in send order");
}

/// Each record comes early, behind a message that is kept, is over the budget or is synchronous.
void callback_order() {
  const Vector signal(1, 0);
  std::deque<Vector> all;
  for (const std::uint32_t size : {mebibyte, 1U, 8 * mebibyte, 1U, 2U, 1U})
    all.emplace_back(size, rank == 0 ? static_cast<int>(all.size()) : -1);
  if (rank == 1) receive(signal, 2);
  for (Vector& data : all) {
    if (rank == 1) {
      starpu_mpi_irecv_detached(data.handle, peer, 1, MPI_COMM_WORLD, expect_turn, &data);
    } else if (data.values.size() == 2) {
      starpu_mpi_issend_detached(data.handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
    } else {
      data.values.size() == 1 ? send(data, 1) : send_detached(data, 1);
    }
  }
  if (rank == 0) send(signal, 2);
  starpu_mpi_wait_for_all(MPI_COMM_WORLD);
  expect(rank == 0 || completed == std::ssize(all), "every callback has run");
}

/// Neither a receive nor a synchronous send gets its other half before the barrier.
void barrier_before_send() {
  const Vector mine(1, rank);
  const Vector first(1, -1);
  const Vector second(1, -1);
  starpu_mpi_irecv_detached(first.handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
  starpu_mpi_issend_detached(mine.handle, peer, 2, MPI_COMM_WORLD, nullptr, nullptr);
  starpu_mpi_barrier(MPI_COMM_WORLD);
  send(mine, 1);
  receive(second, 2);
  expect(first.holds_only(peer) && second.holds_only(peer), "both messages have arrived");
}

/// Each receive's callback sends the next message, so every rank is often without work.
void barrier_ends_a_chain() {
  constexpr int count = 20;
  Vector mine(1, rank);
  std::deque<Vector> inbox;
  const auto answer = [](void* data) {
    usleep(2000);
    if (const int tag = ++completed - rank; tag < count)
      send_detached(*static_cast<Vector*>(data), tag);
  };
  for (int tag = 0; tag < count; ++tag) {
    starpu_mpi_irecv_detached(inbox.emplace_back(1, -1).handle, peer, tag, MPI_COMM_WORLD, answer,
                              &mine);
  }
  if (rank == 0) send_detached(mine, 0);
  starpu_mpi_wait_for_all(MPI_COMM_WORLD);
  expect(completed == count, "the whole chain has run");
}

/// Between the mixed barriers, one rank is late for a barrier of each kind.
void mixed_barriers() {
  for (int round = 0; round < 2; ++round) {
    (rank == round ? starpu_mpi_barrier : MPI_Barrier)(MPI_COMM_WORLD);
    for (const auto barrier : {starpu_mpi_barrier, MPI_Barrier}) {
      if (rank == round) usleep(600'000);
      barrier(MPI_COMM_WORLD);
    }
    swap_ranks();
  }
}

/// Tags 0 to 2 fill the budget. Once two of them are taken, tag 4 fits, and tag 3 still does not.
void parked_behind_a_tile() {
  const Vector block(mebibyte, rank);
  const Vector tile(4 * mebibyte, rank);
  const Vector signal(1, rank);
  if (rank == 0) {
    for (const int tag : {0, 1, 2}) send(block, tag);
    send_detached(tile, 3);
    starpu_mpi_req needed = nullptr;
    starpu_mpi_isend(block.handle, &needed, peer, 4, MPI_COMM_WORLD);
    usleep(300'000);
    send(signal, 5);
    starpu_mpi_wait(&needed, MPI_STATUS_IGNORE);
    return send(signal, 5);
  }
  receive(signal, 5);
  for (const int tag : {1, 2}) receive(block, tag);
  receive(signal, 5);
  for (const int tag : {0, 4}) receive(block, tag);
  receive(tile, 3);
  expect(block.holds_only(0) && tile.holds_only(0), "all have arrived");
}

/// Each send must finish before the one that the receiver wants first.
void more_than_the_budget() {
  constexpr int count = 12;
  for (int step = 0; step < count; ++step) {
    const int tag = rank == 0 ? step : count - 1 - step;
    const Vector block(mebibyte, rank == 0 ? tag : -1);
    rank == 0 ? send(block, tag) : receive(block, tag);
    expect(block.holds_only(tag), "every block arrives");
  }
}

/// The receiver waits for a sender that is merely slow, so it must keep to its budget.
void budget_holds_while_a_rank_works() {
  const Vector block(mebibyte, rank);
  if (rank == 1) receive(Vector(1, 0), 2);
  for (int step = 0; step < 12; ++step) {
    (rank == 0 ? starpu_mpi_isend_detached : starpu_mpi_irecv_detached)(
        block.handle, peer, 1, MPI_COMM_WORLD, [](void*) { ++completed; }, nullptr);
  }
  if (rank == 1) return;
  sleep(2);
  expect(completed <= 4, "only the sends that fit have finished");
  send(Vector(1, 0), 2);
}

/// A sparse matrix of 4 MiB is sent 100 times before its first receive.
void packed_sends() {
  constexpr int count = 100;
  constexpr std::uint32_t entries = 2 * mebibyte;
  std::vector<int> values(entries, rank);
  std::vector<std::uint32_t> columns(entries);
  std::array<std::uint32_t, 2> rows{0, entries};
  starpu_data_handle_t matrix = nullptr;
  starpu_csr_data_register(&matrix, STARPU_MAIN_RAM, entries, 1,
                           reinterpret_cast<std::uintptr_t>(values.data()), columns.data(),
                           rows.data(), 0, sizeof(int));
  const long before_kib = peak_resident_kib();
  if (rank == 1) receive(Vector(1, 0), count);
  for (int tag = 0; tag < count; ++tag) {
    (rank == 0 ? starpu_mpi_isend_detached : starpu_mpi_irecv_detached)(
        matrix, peer, tag, MPI_COMM_WORLD, nullptr, nullptr);
  }
  if (rank == 0) send(Vector(1, 0), count);
  starpu_data_unregister(matrix);
  expect(values == std::vector<int>(entries, 0), "the matrix has arrived");
  expect(peak_resident_kib() - before_kib < 200 << 10, "packed copies stay within their budget");
}

/// StarPU runs an acquire's callback inside the release before it, as it pushes tasks there.
void slow_release() {
  const Vector data(1, rank);
  if (rank == 1) {
    starpu_mpi_irecv_detached(data.handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
    const auto linger = [](void* handle) {
      sleep(9);
      starpu_data_release(static_cast<starpu_data_handle_t>(handle));
    };
    starpu_data_acquire_cb(data.handle, STARPU_R, linger, data.handle);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) send(data, 1);
  expect(data.holds_only(0), "the message has arrived");
}

void status_has_a_count() {
  const Vector data(7, rank);
  if (rank == 0) return send(data, 1);
  MPI_Status status{};
  int count = 0;
  starpu_mpi_recv(data.handle, peer, 1, MPI_COMM_WORLD, &status);
  MPI_Get_count(&status, MPI_INT, &count);
  expect(count == 7, "the status counts the values");
}

void no_peer() {
  const Vector data(1, 7);
  peer = MPI_PROC_NULL;
  send(data, 1);
  receive(data, 1);
  expect(data.holds_only(7), "nothing has moved");
}

}  // namespace

Cases transfer_cases() {
  return {{"callback_order", callback_order},
          {"barrier_before_send", barrier_before_send},
          {"barrier_ends_a_chain", barrier_ends_a_chain},
          {"mixed_barriers", mixed_barriers},
          {"mixed_barriers_serialized", mixed_barriers},
          {"parked_behind_a_tile", parked_behind_a_tile},
          {"more_than_the_budget", more_than_the_budget},
          {"budget_holds_while_a_rank_works", budget_holds_while_a_rank_works},
          {"packed_sends", packed_sends},
          {"slow_release", slow_release},
          {"status_has_a_count", status_has_a_count},
          {"no_peer", no_peer}};
}

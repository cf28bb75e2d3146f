// A StarPU-MPI program of two ranks that starts MPI itself, and calls it too. This file has the
// cases about starting and ending, and about the program's own requests.

#include "mixed.hpp"

#include <unistd.h>

#include <atomic>
#include <functional>

namespace {

void start(MPI_Comm comm = MPI_COMM_WORLD) {
  expect(starpu_mpi_init_conf(nullptr, nullptr, 0, comm, nullptr) == 0, "StarPU starts");
}

void freed_job() {
  MPI_Comm job = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &job);
  start(job);
  swap_ranks(job);
  starpu_mpi_wait_for_all(job);
  MPI_Comm_free(&job);
  starpu_mpi_shutdown();
}

/// Rank 1 does not use StarPU, whose version 1.3 meets the whole world as it shuts down.
void outsider() {
  if (rank == 0) {
    start(MPI_COMM_SELF);
    starpu_mpi_shutdown();
  } else if (STARPU_MINOR_VERSION == 3) {
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

/// Rank 1 starts only once rank 0 has started, and has begun a send.
void start_in_turn() {
  if (rank == 1) MPI_Barrier(MPI_COMM_WORLD);
  start();
  {
    const Vector data(1, rank);
    if (rank == 0) {
      starpu_mpi_isend_detached(data.handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
      MPI_Barrier(MPI_COMM_WORLD);
    } else {
      receive(data, 1);
    }
    expect(data.holds_only(0), "the message has arrived");
  }
  starpu_mpi_shutdown();
}

/// The second start must not find the addresses of the first.
void start_around_dup() {
  for (const int first : {0, 1}) {
    MPI_Comm copy = MPI_COMM_NULL;
    if (rank == first) start();
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    if (rank != first) start();
    swap_ranks();
    starpu_mpi_shutdown();
  }
}

void no_shutdown() {
  start();
  swap_ranks();
  MPI_Finalize();
  if (rank == 0) sleep(9);
  std::_Exit(0);
}

void without_mpirun() {
  start();
  peer = 0;
  swap_ranks();
  starpu_mpi_shutdown();
}

/// Rank 0 waits in each way for the answer to a message that it has begun to send through MPI.
void own_mpi() {
  const Vector answer(1, 0);
  starpu_mpi_req request = nullptr;
  const auto ask = [&] { starpu_mpi_irecv(answer.handle, &request, peer, 1, MPI_COMM_WORLD); };
  const std::vector<std::function<void()>> waits{
      [&] { receive(answer, 1); },
      [&] {
        ask();
        for (int is_done = 0; is_done == 0; usleep(100))
          starpu_mpi_test(&request, &is_done, MPI_STATUS_IGNORE);
      },
      [&] {
        starpu_mpi_irecv_detached(answer.handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
        expect(answer.holds_only(0), "the answer is intact");
      },
      [&] {
        static std::atomic<bool> has_come;
        starpu_mpi_irecv_detached(
            answer.handle, peer, 1, MPI_COMM_WORLD, [](void*) { has_come = true; }, nullptr);
        while (!has_come) usleep(100);
      },
      [&] {
        ask();
        starpu_mpi_barrier(MPI_COMM_WORLD);
        starpu_mpi_wait(&request, MPI_STATUS_IGNORE);
      }};
  constexpr int count = 1 << 20;
  std::vector<int> model(count);
  for (const auto& wait : waits) {
    if (rank == 1) {
      MPI_Recv(model.data(), count, MPI_INT, peer, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      send(answer, 1);
      continue;
    }
    MPI_Request own = MPI_REQUEST_NULL;
    MPI_Isend(model.data(), count, MPI_INT, peer, 7, MPI_COMM_WORLD, &own);
    wait();
    MPI_Wait(&own, MPI_STATUS_IGNORE);
  }
  if (rank == 1) starpu_mpi_barrier(MPI_COMM_WORLD);
}

/// It calls MPI while a receive is pending, as StarPU-MPI on Open MPI allows at this level.
void busy_in_mpi() {
  const Vector late(1, 0);
  starpu_mpi_irecv_detached(late.handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
  constexpr int count = 1 << 15;
  const double end = MPI_Wtime() + 1;
  for (int step = 0, goes_on = 1; goes_on != 0; ++step) {
    std::vector<int> values(count, step + rank);
    MPI_Sendrecv_replace(values.data(), count, MPI_INT, peer, 7, peer, 7, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
    expect(std::ranges::count(values, step + peer) == count, "MPI's messages are intact");
    goes_on = MPI_Wtime() < end ? 1 : 0;
    MPI_Bcast(&goes_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  send(Vector(1, 0), 1);
}

void early_exit() {
  swap_ranks();
  if (rank == 1) std::exit(0);
  receive(Vector(1, 0), 2);
  expect(false, "no receive ends without a message");
}

}  // namespace

int main(int argc, char** argv) {
  expect(argc == 2, "a case is named");
  const std::string name = argv[1];
  int level = name.ends_with("serialized") ? MPI_THREAD_SERIALIZED : MPI_THREAD_MULTIPLE;
  MPI_Init_thread(&argc, &argv, level, &level);
  if (std::getenv("HIDE_PMIX") != nullptr) unsetenv("PMIX_NAMESPACE");
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  peer = 1 - rank;
  const Cases whole{{"freed_job", freed_job},
                    {"outsider", outsider},
                    {"start_in_turn", start_in_turn},
                    {"start_in_turn_serialized", start_in_turn},
                    {"start_around_dup", start_around_dup},
                    {"no_shutdown", no_shutdown},
                    {"without_mpirun", without_mpirun}};
  Cases inner{{"own_mpi", own_mpi},
              {"own_mpi_serialized", own_mpi},
              {"busy_in_mpi_serialized", busy_in_mpi},
              {"early_exit", early_exit}};
  inner.merge(communicator_cases());
  inner.merge(transfer_cases());
  inner.merge(wait_cases());
  if (whole.contains(name)) {
    whole.at(name)();
  } else {
    start();
    inner.at(name)();
    starpu_mpi_shutdown();
  }
  return MPI_Finalize();
}

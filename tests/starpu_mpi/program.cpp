// A StarPU-MPI program that knows nothing of Landfall. Ranks 0 and 1 play the case that it is
// given.

#include <dlfcn.h>
#include <starpu_mpi.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <map>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include "support.hpp"

namespace {

bool has_larger_conf = false;
MPI_Comm pair = MPI_COMM_NULL;
int minor_version = STARPU_MINOR_VERSION;

/// Both send before they receive, which works only if early messages are kept.
void swap() {
  for (const std::uint32_t size : {0, 1, 1000, 4'000'000}) {
    const Vector data(size, rank);
    send(data, 1);
    receive(data, 1);
    expect(data.holds_only(peer), "the peer's values have arrived");
  }
}

/// Sends of both kinds and of many sizes share a tag.
void order() {
  for (int number = 0; number < 60; ++number) {
    const Vector data(1 << number % 20, rank == 0 ? number : -1);
    if (rank == 1) {
      receive(data, 1);
    } else {
      (number % 3 == 0 ? starpu_mpi_issend_detached : starpu_mpi_isend_detached)(
          data.handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
    }
    expect(data.holds_only(number), "messages keep their order");
  }
}

void synchronous() {
  const Vector data(10, rank);
  const Vector signal(1, 0);
  if (rank == 1) {
    receive(signal, 2);
    receive(data, 1);
    return expect(data.holds_only(0), "the message has arrived");
  }
  starpu_mpi_req request = nullptr;
  starpu_mpi_issend(data.handle, &request, peer, 1, MPI_COMM_WORLD);
  usleep(300'000);
  int is_done = 0;
  starpu_mpi_test(&request, &is_done, MPI_STATUS_IGNORE);
  expect(is_done == 0, "a synchronous send waits for its receive");
  send(signal, 2);
  starpu_mpi_wait(&request, MPI_STATUS_IGNORE);
}

/// Blocks of 1 MiB come long before their receives, and the last is wanted first.
void send_early(int count) {
  const Vector block(1 << 18, rank == 0 ? 7 : 0);
  const Vector signal(1, 0);
  if (rank == 0) {
    receive(signal, count);
    for (int tag = 0; tag < count; ++tag)
      starpu_mpi_isend_detached(block.handle, peer, tag, MPI_COMM_WORLD, nullptr, nullptr);
    return send(signal, count);
  }
  const long before_kib = peak_resident_kib();
  send(signal, count);
  receive(signal, count);
  sleep(1);
  for (int tag = count; tag-- > 0;) {
    receive(block, tag);
    expect(block.holds_only(7), "every early block arrives");
    starpu_data_acquire(block.handle, STARPU_RW);
    *static_cast<int*>(starpu_data_get_local_ptr(block.handle)) = 0;
    starpu_data_release(block.handle);
  }
  const long growth_mib = (peak_resident_kib() - before_kib) >> 10;
  std::printf("the receiver grew by %ld MiB\n", growth_mib);
  expect(growth_mib < 256, "early messages stay within their budget");
}

/// Messages of one tag are kept, parked and taken at once by turns. Run it with a small budget.
void order_over_budget() {
  std::deque<Vector> all;
  for (int number = 0; number < 300; ++number) {
    const Vector& data = all.emplace_back(1 << number % 19, rank == 0 ? number : -1);
    if (rank == 0) {
      (number % 7 == 0 ? starpu_mpi_issend_detached : starpu_mpi_isend_detached)(
          data.handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
    } else {
      if (number % 100 == 0) usleep(100'000);
      starpu_mpi_irecv_detached(data.handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
    }
  }
  for (int number = 0; number < 300; ++number)
    expect(all[number].holds_only(number), "messages keep their order");
}

/// Both send more than a small budget holds before they receive, which must be reported.
void stall() {
  alarm(8);
  const Vector data(1 << 20, rank);
  for (const int tag : {1, 2}) send(data, tag);
}

/// The matrices have different padding. The receive is ready before the send, and then after it.
void strided() {
  for (const int late_rank : {0, 1}) {
    const int stride = 3 + rank;
    std::vector<int> values(2 * stride, -1);
    if (rank == 0) std::iota(values.begin(), values.end(), 0);
    starpu_data_handle_t matrix = nullptr;
    starpu_matrix_data_register(&matrix, STARPU_MAIN_RAM,
                                reinterpret_cast<std::uintptr_t>(values.data()), stride, 2, 2,
                                sizeof(int));
    if (rank == late_rank) usleep(200'000);
    if (rank == 0) starpu_mpi_send(matrix, peer, 1, MPI_COMM_WORLD);
    if (rank == 1) starpu_mpi_recv(matrix, peer, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    starpu_data_unregister(matrix);
    expect(rank == 0 || values == std::vector{0, 1, -1, -1, 3, 4, -1, -1}, "no padding travels");
  }
}

/// Each early message is delivered as the one before it releases the handle.
void long_chain() {
  constexpr int count = 30'000;
  const Vector data(1, rank);
  const Vector signal(1, 0);
  if (rank == 0) {
    for (int tag = 0; tag < count; ++tag)
      starpu_mpi_isend_detached(data.handle, peer, tag, MPI_COMM_WORLD, nullptr, nullptr);
    starpu_data_acquire(data.handle, STARPU_RW);
    starpu_data_release(data.handle);
    return send(signal, count);
  }
  receive(signal, count);
  starpu_data_acquire(data.handle, STARPU_RW);
  for (int tag = 0; tag < count; ++tag)
    starpu_mpi_irecv_detached(data.handle, peer, tag, MPI_COMM_WORLD, nullptr, nullptr);
  starpu_data_release(data.handle);
  expect(data.holds_only(0), "every message has arrived");
}

/// One message is kept and one parked before the receiver has used their communicator. Neither may
/// hold up another communicator's message with the same tag, or be taken for it.
void unused_communicator() {
  const Vector kept(2, rank == 0 ? 1 : 0);
  const Vector parked(2, rank == 0 ? 2 : 0);
  const Vector other(2, rank == 0 ? 3 : 0);
  const Vector signal(1, 0);
  if (rank == 0) {
    send(kept, 1, pair);
    starpu_mpi_issend_detached(parked.handle, peer, 1, pair, nullptr, nullptr);
    starpu_mpi_issend_detached(other.handle, peer, 1, MPI_COMM_WORLD, nullptr, nullptr);
    return send(signal, 2);
  }
  receive(signal, 2);
  receive(other, 1);
  receive(kept, 1, pair);
  receive(parked, 1, pair);
  expect(kept.holds_only(1) && parked.holds_only(2) && other.holds_only(3),
         "each communicator has its own messages");
}

void wrong_size() { rank == 0 ? send(Vector(100, 0), 1) : receive(Vector(200, 0), 1); }

void any_source() {
  starpu_mpi_recv(Vector(1, 0).handle, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

void stopped() {
  if (rank == 1) std::raise(SIGSTOP);
  std::signal(SIGALRM,
              [](int) { expect(false, "there is an error, but there was no error in 10 s"); });
  alarm(10);
  receive(Vector(1, 0), 1);
}

}  // namespace

/// StarPU-MPI starts each of its own transfers with one of these.
extern "C" int MPI_Isend(const void* /*buf*/, int /*count*/, MPI_Datatype /*datatype*/,
                         int /*dest*/, int /*tag*/, MPI_Comm /*comm*/, MPI_Request* /*request*/) {
  expect(false, "no data moves through MPI");
  return MPI_ERR_OTHER;
}

/// Lets a case pose as a program that was built with another StarPU.
extern "C" void starpu_get_version(int* major, int* minor, int* release) {
  *major = STARPU_MAJOR_VERSION;
  *minor = minor_version;
  *release = STARPU_RELEASE_VERSION;
}

/// As in a StarPU that was configured for more workers, whose struct is larger.
extern "C" int starpu_conf_init(starpu_conf* conf) {
  if (std::exchange(has_larger_conf, false)) std::fill_n(conf, 16, starpu_conf{});
  return reinterpret_cast<decltype(&starpu_conf_init)>(dlsym(RTLD_NEXT, "starpu_conf_init"))(conf);
}

int main(int argc, char** argv) {
  expect(argc == 2, "a case is named");
  const std::string name = argv[1];
  if (name == "version") minor_version = 9;
  has_larger_conf = name == "more_workers";
  expect(starpu_mpi_init_conf(&argc, &argv, 1, MPI_COMM_WORLD, nullptr) == 0, "StarPU starts");
  rank = starpu_mpi_world_rank();
  peer = rank ^ 1;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &pair);
  const std::map<std::string, void (*)()> cases{{"swap", swap},
                                                {"more_workers", swap},
                                                {"order", order},
                                                {"synchronous", synchronous},
                                                {"wrong_size", wrong_size},
                                                {"any_source", any_source},
                                                {"early", [] { send_early(600); }},
                                                {"many_early", [] { send_early(50'000); }},
                                                {"order_over_budget", order_over_budget},
                                                {"stall", stall},
                                                {"strided", strided},
                                                {"unused_communicator", unused_communicator},
                                                {"long_chain", long_chain},
                                                {"stopped", stopped}};
  if (name == "duplicate") {
    MPI_Comm duplicate = MPI_COMM_NULL;
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
    send(Vector(1, 0), 1);
    send(Vector(1, 0), 1, duplicate);
  } else if (rank < 2) {
    cases.at(name)();
  }
  return starpu_mpi_shutdown();
}

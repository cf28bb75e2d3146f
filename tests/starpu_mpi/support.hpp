// What the test programs share. They know nothing of Landfall.
#pragma once

#include <starpu_mpi.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <vector>

inline int rank = 0;
inline int peer = 0;

inline void expect(bool holds, const char* what) {
  if (holds) return;
  std::fprintf(stderr, "rank %d: expected that %s\n", rank, what);
  std::_Exit(EXIT_FAILURE);
}

struct Vector {
  Vector(std::uint32_t size, int value) : values(size, value) {
    starpu_vector_data_register(&handle, STARPU_MAIN_RAM,
                                reinterpret_cast<std::uintptr_t>(values.data()), size, sizeof(int));
  }
  ~Vector() { starpu_data_unregister(handle); }

  [[nodiscard]] bool holds_only(int value) const {
    starpu_data_acquire(handle, STARPU_R);
    const bool holds = std::ranges::count(values, value) == std::ssize(values);
    starpu_data_release(handle);
    return holds;
  }

  std::vector<int> values;
  starpu_data_handle_t handle = nullptr;
};

inline void send(const Vector& data, int tag, MPI_Comm comm = MPI_COMM_WORLD) {
  starpu_mpi_send(data.handle, peer, tag, comm);
}
inline void receive(const Vector& data, int tag, MPI_Comm comm = MPI_COMM_WORLD) {
  starpu_mpi_recv(data.handle, peer, tag, comm, MPI_STATUS_IGNORE);
}

inline long peak_resident_kib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss;
}

#pragma once

#include <map>
#include <string>

#include "support.hpp"

using Cases = std::map<std::string, void (*)()>;

// These run between the start of StarPU-MPI and its shutdown.
Cases communicator_cases();
Cases transfer_cases();
Cases wait_cases();

inline void swap_ranks(MPI_Comm comm = MPI_COMM_WORLD) {
  const Vector data(1, rank);
  send(data, 1, comm);
  receive(data, 1, comm);
  expect(data.holds_only(peer), "the peer's value has arrived");
}

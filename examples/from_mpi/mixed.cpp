// Half-way: an MPI program that has moved one loop to Landfall and keeps MPI for the rest.
// mpirun -n 3 build/release/bin/from_mpi_mixed
#include <mpi.h>

#include <iostream>
#include <landfall/landfall.hpp>
#include <numeric>
#include <string>
#include <vector>

#include "exchange_blocks.hpp"

namespace {

std::vector<std::string> all_gather(const std::string& mine) {
  int size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int my_length = static_cast<int>(mine.size());
  std::vector<int> lengths(size);
  MPI_Allgather(&my_length, 1, MPI_INT, lengths.data(), 1, MPI_INT, MPI_COMM_WORLD);

  std::vector<int> offsets(size);
  std::exclusive_scan(lengths.begin(), lengths.end(), offsets.begin(), 0);
  std::string bytes(offsets.back() + lengths.back(), '\0');
  MPI_Allgatherv(mine.data(), my_length, MPI_BYTE, bytes.data(), lengths.data(), offsets.data(),
                 MPI_BYTE, MPI_COMM_WORLD);

  std::vector<std::string> all(size);
  for (int rank = 0; rank < size; ++rank) all[rank] = bytes.substr(offsets[rank], lengths[rank]);
  return all;
}

}  // namespace

int main(int argc, char** argv) {
  int provided = 0;  // Landfall's threads never call MPI, so "funneled" is enough.
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  Blocks blocks(rank, size);

  auto options = landfall::Options::from_environment();
  options.rank = rank;
  options.size = size;
  options.exchange = all_gather;
  landfall::ThreadPool pool(1, landfall::WorkerClass::normal);  // MPI spins while it waits.
  auto node = landfall::Node::join(options, pool);

  if (!exchange_blocks(node, blocks)) MPI_Abort(MPI_COMM_WORLD, 1);

  std::cout << "rank " << rank << " sum " << blocks.sum << '\n';
  MPI_Finalize();
}

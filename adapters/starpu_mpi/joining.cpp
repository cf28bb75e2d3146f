#include "joining.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "bootstrap/environment.hpp"
#include "fail.hpp"

namespace landfall::starpu_mpi {
namespace {

/// One size for all, since a second collective would come among the program's own.
struct Padded {
  std::array<char, 2048> text;
  std::array<char, MPI_MAX_PROCESSOR_NAME> host;
};

std::atomic<std::size_t> neighbours{1};

std::vector<std::string> all_gather(const std::string& mine, MPI_Comm job, Rank size,
                                    const std::function<void()>& on_started) {
  Padded padded{};
  if (mine.copy(padded.text.data(), padded.text.size()) < mine.size())
    fail("this host has too many addresses. Choose one with LANDFALL_INTERFACE");
  int length = 0;
  MPI_Get_processor_name(padded.host.data(), &length);
  std::vector<Padded> gathered(size);
  MPI_Request request = MPI_REQUEST_NULL;
  int result = MPI_Iallgather(&padded, sizeof(Padded), MPI_CHAR, gathered.data(), sizeof(Padded),
                              MPI_CHAR, job, &request);
  on_started();
  for (int is_done = 0; result == MPI_SUCCESS && is_done == 0;) {
    std::this_thread::sleep_for(std::chrono::microseconds(200));
    result = MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
  }
  if (result != MPI_SUCCESS) fail("the ranks could not exchange addresses: MPI error {}", result);
  neighbours = std::ranges::count(gathered, padded.host, &Padded::host);
  std::vector<std::string> all;
  all.reserve(size);
  for (const auto& [text, host] : gathered)
    all.emplace_back(text.begin(), std::ranges::find(text, '\0'));
  return all;
}

}  // namespace

std::size_t ranks_on_this_host() { return neighbours; }

Options options_for(Rank rank, Rank size) {
  Options options = bootstrap::read_environment({}, /*has_place=*/true);
  options.rank = rank;
  options.size = size;
  options.job_dir = options.hosts_file = options.host_list = options.keeper = "";
  options.restarted = false;
  return options;
}

Options options_for(MPI_Comm job, const std::function<void()>& on_started) {
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(job, &rank);
  MPI_Comm_size(job, &size);
  Options options = options_for(rank, size);
  options.exchange = [=](const std::string& mine) {
    return all_gather(mine, job, size, on_started);
  };
  return options;
}

}  // namespace landfall::starpu_mpi

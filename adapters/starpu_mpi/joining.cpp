#include "joining.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <thread>

#include "bootstrap/environment.hpp"
#include "fail.hpp"
#include "launcher.hpp"
#include "names.hpp"

namespace landfall::starpu_mpi {
namespace {

/// One size for all, since a second collective would come among the program's own.
using Padded = std::array<char, 2048 + MPI_MAX_PROCESSOR_NAME>;

std::atomic<std::size_t> neighbours{1};

/// It calls `on_delay` about once a second while it waits.
std::vector<std::string> all_gather(const std::string& mine, MPI_Comm job, Rank size,
                                    const std::function<void()>& on_started,
                                    const std::function<void()>& on_delay) {
  Padded padded{};
  if (mine.copy(padded.data(), padded.size()) < mine.size())
    fail("this host has too many addresses. Choose one with LANDFALL_INTERFACE");
  std::vector<Padded> gathered(size);
  MPI_Request request = MPI_REQUEST_NULL;
  int result = MPI_Iallgather(&padded, sizeof(Padded), MPI_CHAR, gathered.data(), sizeof(Padded),
                              MPI_CHAR, job, &request);
  on_started();
  unsigned tests = 0;
  for (int is_done = 0; result == MPI_SUCCESS && is_done == 0;) {
    if (++tests % 4096 == 0) on_delay();
    std::this_thread::sleep_for(std::chrono::microseconds(200));
    result = MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
  }
  if (result != MPI_SUCCESS) fail("the ranks could not exchange addresses: MPI error {}", result);
  std::vector<std::string> all;
  all.reserve(size);
  for (const Padded& text : gathered) all.emplace_back(text.begin(), std::ranges::find(text, '\0'));
  return all;
}

std::string line_with_this_host() {
  std::array<char, MPI_MAX_PROCESSOR_NAME> host{};
  int length = 0;
  MPI_Get_processor_name(host.data(), &length);
  return std::string(host.data(), length) + '\n';
}

/// None if its ranks have several launches, as after `MPI_Comm_spawn`.
std::optional<std::string> name_of_this_start(MPI_Comm job) {
  const char* const launch = std::getenv("PMIX_NAMESPACE");
  const std::vector<int> members = world_ranks_of(job);
  if (launch == nullptr || std::ranges::count(members, MPI_UNDEFINED) > 0) return std::nullopt;
  static auto& starts = *new std::map<std::vector<int>, int>;
  return fmt::format("{}.{}.{}", launch, hash_of(members), ++starts[members]);
}

}  // namespace

std::size_t ranks_on_this_host() { return neighbours; }

Options options_for(Rank rank, Rank size) {
  Options options = bootstrap::read_environment({}, bootstrap::Place::given);
  options.rank = rank;
  options.size = size;
  options.job_dir = options.hosts_file = options.host_list = options.keeper = "";
  options.restarted = false;
  if (options.program.empty()) options.program = "StarPU-MPI";  // MPI lets several be one job.
  return options;
}

Options options_for(MPI_Comm job, const std::function<void(bool uses_mpi)>& on_started,
                    const Pause& pause) {
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(job, &rank);
  MPI_Comm_size(job, &size);
  Options options = options_for(rank, size);
  options.exchange = [=, name = name_of_this_start(job),
                      host = line_with_this_host()](const std::string& mine) {
    std::optional<std::vector<std::string>> all;
    if (name)
      all = gather_at_the_launcher(
          *name, host + mine, rank, size, [&] { on_started(false); }, pause);
    const auto check_the_next_rank = [&] {
      if (name) fail_if_it_gathers_at_the_launcher(*name, (rank + 1) % size);
    };
    if (!all)
      all = all_gather(
          host + mine, job, size, [&] { on_started(true); }, check_the_next_rank);
    neighbours =
        std::ranges::count_if(*all, [&](const auto& text) { return text.starts_with(host); });
    for (std::string& text : *all) text.erase(0, text.find('\n') + 1);
    return *std::move(all);
  };
  return options;
}

}  // namespace landfall::starpu_mpi

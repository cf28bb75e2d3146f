#include "bench/driver/mpirun.hpp"

#include <algorithm>

namespace landfall::bench {

launch::Command mpirun(const std::string& path, const launch::LocalJob& job,
                       const launch::Command& program, std::chrono::seconds time_limit) {
  launch::Command command{"env",
                          "OMPI_MCA_btl_tcp_if_include=" + job.interface(),
                          path,
                          "--allow-run-as-root",
                          "--oversubscribe",
                          "--bind-to",
                          "none",
                          "--timeout",
                          std::to_string(time_limit.count())};
  if (job.interface() != "lo") {
    command.insert(command.begin() + 1, {"PMIX_MCA_ptl_base_if_include=" + job.interface(),
                                         "PMIX_MCA_ptl_base_remote_connections=1"});
  }
  // Ranks that need no placing are started as users start them, as one application.
  const bool placed = job.on_rank(0, program) != job.on_rank(job.size() - 1, program);
  for (Rank rank = 0; rank < (placed ? job.size() : 1); ++rank) {
    if (rank > 0) command.emplace_back(":");
    command.insert(command.end(), {"-n", std::to_string(placed ? 1 : job.size())});
    std::ranges::copy(placed ? job.on_rank(rank, program) : program, std::back_inserter(command));
  }
  // mpirun has been seen to hang while ending a job that passed its own limit.
  const std::string last_resort = std::to_string(time_limit.count() + 5);
  return job.on_switch(launch::wrapped({"timeout", "--signal=KILL", last_resort}, command));
}

}  // namespace landfall::bench

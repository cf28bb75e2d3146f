#include "tests/support/by_hosts.hpp"

#include <fmt/format.h>

#include <fstream>

namespace landfall::test {
namespace {

constexpr const char* job_id = "by hosts";
constexpr const char* keeper = "198.18.255.254:7100";

launch::Command on_switch(Scenario& job, const launch::Command& arguments) {
  const launch::LocalJob& processes = job.processes();
  return processes.on_switch(
      launch::wrapped({"env", "LANDFALL_SECRET_FILE=" + (processes.job_dir() / "key").string(),
                       fmt::format("LANDFALL_JOB_ID={}", job_id),
                       fmt::format("LANDFALL_KEEPER={}", keeper), landfall_command()},
                      arguments));
}

}  // namespace

std::string landfall_command() {
  return std::filesystem::path(launch::this_program()).replace_filename("landfall");
}

HostsKeeper::HostsKeeper(Scenario& job) : job_(job) {
  job.prepare([&] {
    // Each test has a secret of its own, so that its job's name is new on this host.
    const auto key = job.processes().job_dir() / "key";
    if (!exists(key)) std::ofstream(key) << "the secret of " << key;
    std::filesystem::permissions(key, std::filesystem::perms::owner_read);
    restart();
  });
}

void HostsKeeper::restart() {
  process_.emplace(launch::ProcessSpec{.command = on_switch(job_, {"keeper", "--port=7100"}),
                                       .output = "/dev/null"});
}

void cut_from_keeper(Scenario& job, Rank rank) {
  const launch::LocalJob& processes = job.processes();
  launch::run_command(
      processes.on_switch({"ip", "route", "add", "blackhole", processes.address(rank)}));
}

void retire_at_keeper(Scenario& job, Rank rank, bool is_dead) {
  launch::Command command{"retire", "--ranks", std::to_string(rank)};
  if (is_dead) command.insert(command.end(), {"--dead", "--last-commit", "none"});
  launch::run_command(on_switch(job, command));
}

Options by_host_list(Options options, const std::string& hosts) {
  options.secret_file = options.job_dir + "/key";
  options.job_dir.clear();
  options.job_id = job_id;
  options.host_list = hosts;
  options.keeper = keeper;
  return options;
}

}  // namespace landfall::test

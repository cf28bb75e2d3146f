#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "cli/commands.hpp"
#include "launch/link_rate.hpp"
#include "launch/local_job.hpp"

namespace landfall::cli {
namespace {

struct RunArguments {
  launch::JobSpec job;
  std::string link;
  std::string job_dir;
  bool restart = false;
  unsigned max_restarts = 10;
};

int run(RunArguments arguments) {
  if (!arguments.link.empty()) {
    arguments.job.link_bits_per_second = launch::parse_link_rate(arguments.link);
  }
  arguments.job.job_dir = arguments.job_dir;
  launch::LocalJob job(arguments.job);
  return job.supervise(arguments.restart ? arguments.max_restarts : 0);
}

}  // namespace

void add_run_command(CLI::App& app, std::span<char*> words) {
  auto arguments = std::make_shared<RunArguments>();
  CLI::App* command = app.add_subcommand("run", "Start a program as the ranks of a job");
  command->add_option("-n,--ranks", arguments->job.ranks, "How many ranks to start")
      ->check(CLI::Range(Rank{1}, max_ranks))
      ->required();
  command
      ->add_option("--link", arguments->link, "Give each rank a link of this rate, such as 10gbit")
      ->type_name("RATE");
  command
      ->add_option("--cores", arguments->job.cores_per_rank,
                   "Give each rank this many cores of its own")
      ->check(CLI::Range(1U, 1024U));
  command
      ->add_option("--job-dir", arguments->job_dir, "The job folder to make, for `landfall status`")
      ->type_name("DIR");
  auto* restart = command->add_flag("--restart", arguments->restart, "Replace a rank that fails");
  command->add_option("--max-restarts", arguments->max_restarts, "For the whole job")
      ->capture_default_str()
      ->needs(restart);
  const CLI::Option* program =
      command->add_option("program", arguments->job.command, "The program and its arguments")
          ->required();
  command->positionals_at_end();
  command->callback([=] {
    // CLI11 would split an argument such as "[a,b]", so take the words as they were typed.
    const auto typed = words.last(std::ranges::count(command->parse_order(), program));
    arguments->job.command.assign(typed.begin(), typed.end());
    exit_with(run(*arguments));
  });
}

}  // namespace landfall::cli

// The hidden command with which the Slurm recipe applies the rules of `landfall run`.

#include <memory>

#include "cli/commands.hpp"
#include "launch/printing.hpp"
#include "launch/task_records.hpp"

namespace landfall::cli {

void add_judge_command(CLI::App& app) {
  struct Arguments {
    std::string job_dir;
    Rank task = 0;
    int status = 0;
    std::string notes;
    std::string step;
    bool has_seen_all = false;
    pid_t shell = 0;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& judge = *app.add_subcommand("judge", "What the Slurm recipe asks")->group("");
  judge.require_subcommand(1);
  const auto add = [&](const char* name, const char* description) {
    CLI::App* const command = judge.add_subcommand(name, description);
    command->add_option("JOB_DIR", arguments->job_dir)->required();
    return command;
  };

  CLI::App* const failure = add("failure", "Record a failure. Exit with 3 if no restart can help");
  failure->add_option("TASK", arguments->task)->required();
  failure->add_option("STATUS", arguments->status)->required();
  failure->add_option("NOTES", arguments->notes);
  failure->callback([arguments] {
    const auto& [job_dir, task, status, notes, step, has_seen_all, shell] = *arguments;
    exit_with(launch::record_failure(job_dir, task, status, notes) ? 0 : 3);
  });

  CLI::App* const stops = add("stops", "Report while a restarted task is stopped");
  stops->add_option("TASK", arguments->task)->required();
  stops->add_option("SHELL", arguments->shell)->required();
  stops->callback(
      [arguments] { launch::report_stops(arguments->job_dir, arguments->task, arguments->shell); });

  CLI::App* const job = add("job", "Exit with the job's status, given that of the step");
  job->add_option("STATUS", arguments->status)->required();
  job->add_flag("--seen-all", arguments->has_seen_all, "No node was lost");
  job->callback([arguments] {
    const auto status =
        launch::status_of_tasks(arguments->job_dir, arguments->status, arguments->has_seen_all);
    if (!status.reason.empty()) launch::print_whole(stderr, "landfall: " + status.reason + '\n');
    exit_with(status.code);
  });

  CLI::App* const step = add("step", "Kill the step once the task of every rank has ended");
  step->add_option("STEP", arguments->step)->required();
  step->callback([arguments] {
    launch::await_tasks_of_ranks(arguments->job_dir);
    launch::print_whole(stderr, "landfall: ending the tasks that no longer hold a rank\n");
    launch::run_command({"scancel", "--quiet", "--signal=KILL", arguments->step});
  });
}

}  // namespace landfall::cli

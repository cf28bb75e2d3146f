#pragma once

#include <fmt/format.h>

#include <stdexcept>

#include "cli/commands.hpp"
#include "cli/job_argument.hpp"
#include "landfall/status.hpp"

namespace landfall::cli {

/// The running job that `status`, `top` or `trace` is to look at.
struct Target {
  std::string job_dir{};
  double timeout_s = 2;

  void add_options(CLI::App& command) {
    add_job_argument(command, job_dir);
    command.add_option("--timeout", timeout_s, "Seconds to wait for a rank")
        ->check(CLI::Range(0.01, 3600.0))
        ->capture_default_str();
  }

  /// It may start this command anew, inside the job's network.
  [[nodiscard]] Options locate() const { return reach_job(job_dir); }

  [[nodiscard]] std::chrono::milliseconds timeout() const {
    return std::chrono::ceil<std::chrono::milliseconds>(std::chrono::duration<double>(timeout_s));
  }
};

[[noreturn]] inline void fail_for_no_answer(const RankStatus& of_rank_0) {
  throw std::runtime_error(
      fmt::format("no rank answers: the job has ended, or is out of reach from here (rank 0: {})",
                  of_rank_0.problem));
}

/// Returns the answers, unless all ranks are silent.
inline std::vector<RankStatus> require_an_answer(std::vector<RankStatus> answers) {
  if (std::ranges::count(answers, RankStatus::State::silent, &RankStatus::state) ==
      std::ssize(answers))
    fail_for_no_answer(answers.front());
  return answers;
}

}  // namespace landfall::cli

#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "membership/job.hpp"

namespace landfall::membership {

/// What the first entries of a launch's log say: the jobs that it has founded, and their state.
class History {
 public:
  /// Takes in the next entry.
  void apply(const Entry& entry);

  [[nodiscard]] std::uint64_t length() const { return length_; }

  /// Oldest first. They stay where they are as the log grows.
  [[nodiscard]] const std::deque<Job>& jobs() const { return jobs_; }
  /// A script may have run thousands of stages, and all but these are long over.
  [[nodiscard]] std::vector<std::reference_wrapper<const Job>> newest_jobs() const;
  /// Null if that stage has not been founded.
  [[nodiscard]] const Job* job_of(std::uint64_t stage) const;
  /// Null if no job has that run, or if it has been summed up.
  [[nodiscard]] const Job* find(const wire::Run& run) const;
  /// The first entry that has aborted the launch.
  [[nodiscard]] const std::optional<Entry>& abort() const { return abort_; }

  /// The summaries of the jobs that are long over, and have none yet.
  [[nodiscard]] std::vector<Entry> due_summaries() const;
  /// See `Job::forget_details`. Nothing may still use the rosters of such a job.
  void forget_details();

 private:
  void sum_up(const Entry& entry);

  std::uint64_t length_ = 0;
  std::deque<Job> jobs_;
  std::map<wire::Run, std::size_t> indices_;  ///< Of each run's newest job.
  std::vector<std::size_t> to_forget_;
  std::optional<Entry> abort_;
};

}  // namespace landfall::membership

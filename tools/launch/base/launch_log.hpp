#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <thread>

#include "launch/process/process.hpp"
#include "membership/keeper.hpp"

namespace landfall::launch {

/// A launcher's part in the job's log. It enters the ends of the processes that it has started,
/// and runs a keeper, which tells the other ranks.
class LaunchLog {
 public:
  /// With a keeper on a thread. The arguments are as for `membership::Keeper`.
  /// Without a `storage`, it is that of `storage_for_keeper`.
  explicit LaunchLog(const Options& launch, const membership::KeeperSettings& settings = {},
                     std::shared_ptr<membership::Storage> storage = nullptr);
  /// With `landfall keeper` as a process, since no thread can enter ranks' own networks.
  /// That must be given the same `shared_copy`.
  LaunchLog(const Options& launch, const ProcessSpec& keeper, const std::string& shared_copy);

  ~LaunchLog();

  /// While a job folder's server holds up one of the calls below, that calls `is_still_wanted`
  /// every so often, with the time so far. If it says no, the log is empty from then on.
  void while_waiting(std::function<bool(Clock::duration)> is_still_wanted) {
    is_still_wanted_ = std::move(is_still_wanted);
  }

  /// For LANDFALL_KEEPER, if the keeper is on a thread.
  [[nodiscard]] const std::string& address() const { return address_; }
  [[nodiscard]] std::uint16_t port() const { return port_; }

  /// For ranks whose processes have failed, or whose hosts are lost. Call it before a restart.
  void retire(std::span<const Rank> ranks,
              membership::Entry::Deaths deaths = membership::Entry::witnessed);
  /// The same for one process, whose successor may have taken the rank already. For a vacancy that
  /// a plan has opened, it only notes that this is no retirement by others.
  void retire_process(const wire::Member& process);
  /// As `Log::plan`.
  void plan(const std::vector<Rank>& ranks, membership::Plan::Step step,
            membership::Plan::Deadline deadline = membership::Plan::Deadline::max());
  /// For ranks that have exited with 0.
  void finish(std::span<const Rank> ranks);
  /// For a retired rank that will not be started again, so that no view waits for that.
  void give_up(Rank rank);
  /// Whether the last call entered nothing because the job folder took no writes.
  [[nodiscard]] bool lacked_room() const { return lacked_room_; }

  /// Reads what others have entered, and repeats any `finish` or `give_up` that has failed.
  /// False if the job folder has given an error.
  bool refresh();
  [[nodiscard]] const membership::History& history() const { return *log_; }
  /// The newest, or null.
  [[nodiscard]] const membership::Job* job() const {
    return log_->jobs().empty() ? nullptr : &log_->jobs().back();
  }
  /// Whether some part of a checkpoint in memory may be with no rank that the keeper hears.
  [[nodiscard]] bool misses_a_part() const { return copies_->misses_a_part; }
  /// Whether the keeper holds a retirement back for that.
  [[nodiscard]] bool awaits_copies() const { return copies_->are_awaited; }
  /// Whether the keeper or the user has retired the rank since `retire` was last called for it.
  [[nodiscard]] bool is_retired_by_others(Rank rank) const;

  /// Of a rank that `retire` has ended: the number of stages then, and `Job::changed_at`.
  struct Retirement {
    std::uint64_t stages = 0;
    std::uint64_t change = 0;

    bool operator==(const Retirement&) const = default;
  };
  /// The next supervisor must be given them.
  std::map<Rank, Retirement>& own_retirements() { return own_retirements_; }

 private:
  using Step = std::function<void(membership::Log&)>;

  struct Copies {
    std::atomic<bool> misses_a_part = false;
    std::atomic<bool> are_awaited = false;
  };

  /// False if the step has failed.
  bool use_log(const Step& step);
  void enter_what_is_owed();
  [[nodiscard]] Retirement retirement_of(Rank rank) const;

  std::shared_ptr<membership::Storage> storage_;
  std::shared_ptr<membership::Log> log_ = std::make_shared<membership::Log>(storage_);
  Options launch_;
  bool is_given_up_ = false;
  bool lacked_room_ = false;
  std::function<bool(Clock::duration)> is_still_wanted_;
  std::map<Rank, Retirement> own_retirements_;
  /// About ranks that get no further process, and so right however late they are entered.
  std::deque<Step> owed_;
  /// The keeper's thread sets it, and may outlive this object.
  std::shared_ptr<Copies> copies_ = std::make_shared<Copies>();
  std::string address_;
  std::uint16_t port_ = 0;
  std::optional<Process> process_;
  std::future<void> keeper_end_;
  std::jthread thread_;
};

}  // namespace landfall::launch

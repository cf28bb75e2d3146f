#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <stdexcept>
#include <tuple>
#include <utility>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::launch {

/// What a launcher does about ranks that fail. By default they end the job.
struct Recovery {
  unsigned restarts = 0;     ///< How many are started again on their hosts: see `RestartBudget`.
  unsigned spare_hosts = 0;  ///< So many of the last hosts get ranks only as replacements.
  Rank min_ranks = 0;        ///< The job goes on while it has this many. 0: all.
  Rank max_ranks = 0;        ///< Those beyond the founders begin as vacancies. 0: there are none.

  [[nodiscard]] bool replaces() const { return restarts > 0 || spare_hosts > 0 || max_ranks > 0; }
  [[nodiscard]] bool is_on() const { return replaces() || min_ranks > 0; }
  void check(Rank size) const {
    if (min_ranks > size) throw std::invalid_argument("--min-ranks is more than the job has");
    if (max_ranks != 0 && max_ranks < size)
      throw std::invalid_argument("--max-ranks is less than the job begins with");
  }
  /// For how long a view waits for a process that the launcher has started. Work must resume
  /// within 20 s of the loss of the keeper's host, and a takeover has used up to half of that.
  /// On other hosts, `landfall add` may bring such a process under any recovery.
  [[nodiscard]] std::chrono::seconds replacement_time(bool has_taken_over = false,
                                                      bool are_remote = false) const {
    if (are_remote ? !is_on() : !replaces()) return {};
    return std::chrono::seconds(has_taken_over ? 7 : 10);
  }

  static auto fields(auto& m) {
    return std::tie(m.restarts, m.spare_hosts, m.min_ranks, m.max_ranks);
  }
};

/// How far a job has got. Saving what it has restored, or has saved before, takes it no further.
class Progress {
 public:
  /// A checkpoint, or a commit of the program's own, whose number is then both of the last two.
  struct Save {
    std::uint64_t view = 0;  ///< It differs for each view of the launch.
    std::uint64_t sequence = 0;
    std::uint64_t step = 0;
  };

  /// `stages` leaves out resumes.
  void note(std::size_t stages, const std::optional<Save>& save) {
    if (std::exchange(stages_, stages) != stages) {
      ++count_;
      last_.reset();
    }
    if (!save) return;
    // A step is any number. If one view shows that they do not rise, each later save there counts.
    const bool has_other_steps = last_ && save->view == last_->view &&
                                 save->sequence > last_->sequence && save->step <= last_->step;
    const bool is_highest = !last_ || save->step > highest_step_;
    if (is_highest) highest_step_ = save->step;
    if (is_highest || has_other_steps) ++count_;
    last_ = save;
  }

  /// Empty in a stage that has made no commit, and so cannot tell.
  [[nodiscard]] std::optional<std::uint64_t> mark() const {
    return last_ ? std::optional(count_) : std::nullopt;
  }

  static auto fields(auto& m) { return std::tie(m.stages_, m.count_, m.highest_step_, m.last_); }

 private:
  std::size_t stages_ = 0;
  std::uint64_t count_ = 0;
  std::uint64_t highest_step_ = 0;
  std::optional<Save> last_;
};

/// Limits the rate of restarts. Each is given back an hour later, but in a job that commits only
/// once that has got further. So a crash that comes at the same point each time ends the job.
class RestartBudget {
 public:
  static constexpr std::chrono::hours period{1};

  explicit RestartBudget(unsigned most) : most_(most) {}

  [[nodiscard]] unsigned left() const { return most_ - static_cast<unsigned>(spent_.size()); }
  void spend() {
    spent_.push_back({now_, progress_});
    ++spent_in_view_;
  }
  /// For a resume, which takes their place. The view is that of the last `refresh`.
  void give_back_those_of_the_view() {
    for (; spent_in_view_ > 0 && !spent_.empty(); --spent_in_view_) spent_.pop_back();
  }
  /// `progress` is a `Progress::mark`. `view` differs for each view of the launch.
  void refresh(Clock::time_point now, std::optional<std::uint64_t> progress,
               std::uint64_t view = 0) {
    if (std::exchange(view_, view) != view) spent_in_view_ = 0;
    now_ = now;
    progress_ = progress;
    const auto is_kept = [&](const Spent& each) {
      return now - each.at < period || (progress && progress == each.progress);
    };
    spent_.erase(spent_.begin(), std::ranges::find_if(spent_, is_kept));
  }

  /// What a supervisor hands on.
  static auto fields(auto& m) { return std::tie(m.view_, m.spent_in_view_, m.spent_); }

 private:
  struct Spent {
    Clock::time_point at{};
    std::optional<std::uint64_t> progress{};

    static auto fields(auto& m) { return std::tie(m.at, m.progress); }
  };

  unsigned most_;
  Clock::time_point now_{};
  std::optional<std::uint64_t> progress_;
  std::uint64_t view_ = 0;
  unsigned spent_in_view_ = 0;
  std::vector<Spent> spent_;
};

}  // namespace landfall::launch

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

/// Limits the rate of restarts. Each is given back an hour later, but in a job that commits only
/// once that has got further. So a crash that comes at the same point each time ends the job.
class RestartBudget {
 public:
  static constexpr std::chrono::hours period{1};

  /// The newest stage, and its last commit if it has one.
  struct Progress {
    std::size_t stages = 0;
    std::optional<std::uint64_t> commit{};

    bool operator==(const Progress&) const = default;
    static auto fields(auto& m) { return std::tie(m.stages, m.commit); }
  };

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
  void refresh(Clock::time_point now, const Progress& progress, std::uint64_t view = 0) {
    if (std::exchange(view_, view) != view || progress.stages != progress_.stages)
      spent_in_view_ = 0;
    now_ = now;
    progress_ = progress;
    const auto is_kept = [&](const Spent& each) {
      return now - each.at < period || (progress.commit && progress == each.progress);
    };
    spent_.erase(spent_.begin(), std::ranges::find_if(spent_, is_kept));
  }

  /// What a supervisor hands on.
  static auto fields(auto& m) {
    return std::tie(m.progress_.stages, m.view_, m.spent_in_view_, m.spent_);
  }

 private:
  struct Spent {
    Clock::time_point at{};
    Progress progress{};

    static auto fields(auto& m) { return std::tie(m.at, m.progress); }
  };

  unsigned most_;
  Clock::time_point now_{};
  Progress progress_;
  std::uint64_t view_ = 0;
  unsigned spent_in_view_ = 0;
  std::vector<Spent> spent_;
};

}  // namespace landfall::launch

#pragma once

#include <vector>

#include "membership/job.hpp"
#include "membership/messages.hpp"

namespace landfall::test {

/// Plays the ranks of a large job towards its keeper, through one fault. They share one copy of the
/// log, and otherwise report as real ranks do.
class Crowd {
 public:
  enum class Fault : std::uint8_t {
    silent_host,
    silent_quarter,   ///< Every fourth rank is cut off from the rest, and from the keeper.
    audible_quarter,  ///< The same, but the keeper hears both sides.
  };

  /// From the fault until the ranks have lost each other.
  static constexpr Clock::duration time_to_notice = std::chrono::milliseconds(7700);

  /// All say that they listen at `endpoint`.
  Crowd(Rank size, Fault fault, const wire::Endpoint& endpoint = {});

  [[nodiscard]] membership::Entry founding() const { return job_.transcript().at(0); }
  void begin_fault(Clock::time_point now) { fault_at_ = now; }
  /// Rank 0 asks for the next number, until that is settled.
  void commit() { ++commit_; }

  [[nodiscard]] bool is_heard(Rank rank, Clock::time_point now) const;
  [[nodiscard]] bool is_due(Rank rank, Clock::time_point now) const;
  membership::request::Report report_of(Rank rank, Clock::time_point now);
  void take(Rank rank, const membership::Reply& reply, Clock::time_point now);

  /// Whether every rank that is to stay has heard that this view, and all before it, are settled.
  [[nodiscard]] bool is_in_view(std::uint64_t number) const;
  [[nodiscard]] const membership::Job& job() const { return job_; }
  [[nodiscard]] const wire::RankSet& victims() const { return victims_; }

 private:
  struct Played {
    std::uint64_t length = 1;
    std::uint64_t keeper = 0;
    wire::KeepersWord word{};
    Clock::time_point next_report{};
    bool has_told_of_fault = false;
  };

  /// The job after so many entries.
  struct Point {
    std::size_t bytes = 0;
    std::uint64_t changes = 0;
    std::uint64_t view = 0;
    std::uint64_t commit = 0;
  };

  [[nodiscard]] bool has_noticed(Clock::time_point now) const {
    return now - time_to_notice >= fault_at_;
  }
  [[nodiscard]] const Point& settled_at(Rank rank) const;

  Fault fault_;
  membership::Job job_;
  std::vector<Played> ranks_{job_.size()};
  std::vector<Point> points_{2};
  wire::RankSet victims_, others_;
  Clock::time_point fault_at_ = Clock::time_point::max();
  std::uint64_t commit_ = 0;
};

}  // namespace landfall::test

#pragma once

#include <map>
#include <optional>
#include <vector>

#include "membership/job.hpp"
#include "membership/messages.hpp"

namespace landfall::membership {

/// The keeper's record of what each holder of one job would answer to a fence. Replacements read
/// it, so that each need not call every rank. It makes no calls and reads no clock.
class RollBook {
 public:
  /// `job` must outlive this object.
  explicit RollBook(const Job& job) : job_(job) {}

  // Each sender holds its rank, and its copy of the log is a beginning of the keeper's.
  void take(const wire::Member& sender, const wire::ViewReport& report);
  reply::Roll answer(const request::Roll& question, Clock::time_point now);

  /// The replacements that have lately asked, and so still run inside `join`.
  [[nodiscard]] const wire::RankSet& joiners() const { return joiners_; }
  /// Forgets those that have stopped asking.
  void review(Clock::time_point now);

 private:
  struct Line {
    std::uint64_t life = 0;
    std::uint64_t changes = 0;  ///< Of which the acknowledgement knows.
    std::optional<wire::Acknowledgement> acknowledgement{};
  };

  struct Question {
    std::uint64_t life = 0;
    std::uint64_t changes = 0;
    Clock::time_point at{};
  };

  const Job& job_;
  std::vector<Line> lines_{job_.size()};
  std::map<Rank, Question> questions_;
  wire::RankSet joiners_;
};

}  // namespace landfall::membership

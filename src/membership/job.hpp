#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "membership/entry.hpp"

namespace landfall::membership {

using Roster = std::vector<wire::Member>;

/// Who holds each rank of one job, according to the entries so far.
class Job {
 public:
  explicit Job(const Roster& founders, std::uint64_t stage = 0)
      : stage_(stage), founders_(founders), roster_(founders), has_finished_(founders.size()) {}

  /// Takes in what an entry of that kind says about one process. A rank never goes back to an
  /// earlier state, so it does nothing for a process that has been superseded.
  void apply(Entry::Kind kind, const wire::Member& member);

  [[nodiscard]] std::uint64_t stage() const { return stage_; }
  [[nodiscard]] const wire::Run& run() const { return founders_.front().run; }
  [[nodiscard]] Rank size() const { return static_cast<Rank>(roster_.size()); }
  [[nodiscard]] const Roster& founders() const { return founders_; }
  /// Each rank's newest process, or its vacancy.
  [[nodiscard]] const Roster& roster() const { return roster_; }

  /// Whether the rank has a process that may still be running.
  [[nodiscard]] bool is_held(Rank rank) const {
    return !roster_[rank].is_vacancy() && !has_finished_[rank];
  }
  /// Those processes, by rank.
  [[nodiscard]] std::vector<wire::Member> holders() const;
  /// Whether an entry has made that process a replacement, whatever has become of it since.
  [[nodiscard]] bool has_named(std::uint64_t life) const { return replacements_.contains(life); }
  /// All that a rank must know in order to reject every replaced or retired process, by rank.
  [[nodiscard]] std::vector<wire::Member> vacancies() const;
  /// Counts the changes to `vacancies`.
  [[nodiscard]] std::uint64_t endings() const { return endings_; }

 private:
  std::uint64_t stage_;
  Roster founders_;
  Roster roster_;
  std::vector<bool> has_finished_;
  std::set<std::uint64_t> replacements_;
  std::uint64_t endings_ = 0;
};

}  // namespace landfall::membership

#pragma once

#include <chrono>
#include <span>
#include <vector>

#include "membership/entry.hpp"

namespace landfall::membership {

/// The changes of holders that one job is to make at a commit. docs/internals/drains.md gives the
/// rules.
class Plan {
 public:
  /// By the clock of the entry's writer. The maximum stands for none.
  using Deadline = std::chrono::system_clock::time_point;

  /// The `number` of a `plan` entry. The numbers are stored, so only append.
  enum class Step : std::uint8_t {
    expected,   ///< The rank's next process is being started, so the program has no notice yet.
    due,        ///< The program has notice.
    withdrawn,  ///< It is off the plan.
    applied,    ///< A process must leave now, and a vacancy is open. Nothing takes that back.
    vital,      ///< As `due`, but the job is not sure to go on without the process.
    last,       ///< As `vital`, and the job ends with it. So even the only holder may leave.
  };

  struct Item {
    wire::Member member;  ///< A process that is to leave, or a vacancy that is to be filled.
    Step step = Step::expected;
    Deadline deadline = Deadline::max();
  };

  static bool is_vital(Step step) { return step == Step::vital || step == Step::last; }
  static bool is_due(Step step) { return step == Step::due || is_vital(step); }
  static Entry entry_for(std::vector<wire::Member> members, Step step,
                         Deadline deadline = Deadline::max());

  /// Takes in what a `plan` entry says of one of its members, which is as the roster has it.
  void follow(const Entry& entry, const wire::Member& member);
  void forget(Rank rank);

  /// By rising deadline.
  [[nodiscard]] std::span<const Item> items() const { return items_; }
  [[nodiscard]] const Item* find(Rank rank) const;
  /// Those of which the program has notice. The items of one deadline wait for each other, so that
  /// they take one save. Of the `holders`, half at most leave at once, since the rest must keep all
  /// copies. So more than that go in turns.
  [[nodiscard]] std::vector<Item> due(std::size_t holders) const;

 private:
  std::vector<Item> items_;
};

}  // namespace landfall::membership

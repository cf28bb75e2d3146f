#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "membership/history.hpp"
#include "membership/storage.hpp"

namespace landfall::membership {

/// One reader's copy of a launch's log: the jobs that it has founded, and who holds their ranks.
///
/// Nothing else decides that. Writers need no lock, since the storage gives each index to one of
/// them, and the others read what it wrote and decide again. Calls throw what the storage throws.
class Log : public History {
 public:
  /// Gives the `number` of an entry that is about to end these processes, or throws.
  using Judge = std::function<Entry::Deaths(const Roster&)>;

  explicit Log(std::shared_ptr<Storage> storage) : storage_(std::move(storage)) {}

  [[nodiscard]] Storage& storage() const { return *storage_; }

  /// Catches up with the storage. Returns whether there was anything new.
  bool refresh();
  /// Appends what `decide` returns for the log as it then is, until that returns nothing. So it
  /// must recognise its own entry's effect.
  void append(const std::function<std::optional<Entry>()>& decide);
  /// Makes one entry of that kind, `retire` or `finish`, for the processes that hold these ranks
  /// now, in every job. In the newest job, `retire` also takes those that have finished. Returns
  /// false if there are none.
  bool end_ranks(Entry::Kind kind, std::span<const Rank> ranks,
                 Entry::Deaths deaths = Entry::unknown);
  // Its two steps, for a caller that may have to repeat the second.
  [[nodiscard]] Roster processes_to_end(Entry::Kind kind, const Job& job,
                                        std::span<const Rank> ranks) const;
  void end(Entry entry, const Judge& judge = {});
  /// Enters the operator's word on the earlier processes of these ranks, where that is news.
  void declare_dead(const Job& job, std::span<const Rank> ranks);
  /// Enters that the rank's processes before `heir` have stopped, where that is news. Only the end
  /// of its roll call shows that.
  void note_fenced_out(const Job& job, const wire::Member& heir);
  /// Says that this rank of the newest job, if it is retired, will have no further process.
  void close_vacancy(Rank rank);
  /// Takes that step for these ranks of the newest job: a held one is to leave, and a closed
  /// vacancy to be filled. It passes over any other, and one to which the plan has been applied.
  void plan(std::span<const Rank> ranks, Plan::Step step,
            Plan::Deadline deadline = Plan::Deadline::max());

 private:
  /// Makes a `retire` entry for those of `Job::unwitnessed` that are chosen, if there are any.
  void write_off(const Job& job, Entry::Deaths deaths,
                 const std::function<bool(const wire::Member&)>& is_chosen);

  std::shared_ptr<Storage> storage_;
};

}  // namespace landfall::membership

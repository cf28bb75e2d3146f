#pragma once

#include <filesystem>
#include <list>
#include <set>
#include <vector>

#include "checkpoint/disk.hpp"
#include "checkpoint/folder.hpp"
#include "checkpoint/group.hpp"
#include "checkpoint/parts.hpp"

namespace landfall::checkpoint {

/// What a run knows of its place in the folder. With both levels it passes from view to view in the
/// job's log, so that a recovery from memory needs no file server.
struct Standing {
  Start start = 0;
  Entry base{};  ///< The checkpoint that the run last found or wrote.
  std::uint64_t has_saved = 0;

  static Standing merge(const Standing& one, const Standing& other) {
    return {std::max(one.start, other.start), std::max(one.base, other.base),
            std::max(one.has_saved, other.has_saved)};
  }
};

/// One member's side of a write to the folder. If the view ends amid it, its files are written on,
/// and a later view with the same leader can take it up.
struct Draft {
  enum class Stage : std::uint8_t { unclaimed, claimed, written };

  Label label{};  ///< From `claimed` on, it has its final sequence number.
  Stage stage = Stage::unclaimed;
  bool is_taken_up = false;
  bool is_sealed_here = false;
  std::set<PartId> begun{};  ///< By this member.
  std::list<Chore> chores{};
  bool is_being_published = false;  ///< By the last of those.
};

/// What the members of one run do to their folder together. All call these in the same order, and
/// all get the same error. docs/internals/checkpoints.md gives the reasons for each step.
class SharedFolder {
 public:
  /// Throws if there is no subject.
  SharedFolder(const Channel& node, Waiter waiter, const CheckpointOptions& options);

  /// Finds the checkpoint that counts. If there is none, the sequence is 0 and the folder has a
  /// start.
  Label locate(Group& group);

  /// In place of `locate`, for a run that has saved in memory. It touches no file.
  void take_up(Group& group, const Standing& logged);
  /// Before `locate`, for a run whose log has only what it found.
  void take_up_before_a_save(Group& group, const Standing& logged);

  /// Of the last checkpoint that was found or written. Any thread may call it at any time.
  [[nodiscard]] std::optional<std::uint64_t> step() const;

  // One member may call these by itself.
  [[nodiscard]] Standing standing() const { return {start_, base_, has_saved_ ? 1U : 0U}; }
  /// The checkpoint that this run last found or wrote, or else the number 0 and its start.
  [[nodiscard]] Entry base() const { return base_.number > 0 ? base_ : Entry{0, start_}; }
  /// This run has saved that checkpoint, so it takes no older one, and no other run's.
  void note_saved(const Label& label);
  std::vector<RestoredBlock> read(const Label& label, const std::vector<PartId>& parts);
  std::vector<PartId> with_blocks(const Label& label, const std::vector<PartId>& parts);

  /// Makes the checkpoint the folder's newest. The share's blocks must outlive the draft.
  /// `after_reading` runs once this member needs them no more, and may throw to fail the save. So
  /// does setting `is_called_off`, while some member has bytes left to write.
  void write(Group& group, Draft& draft, Share share, const std::function<void()>& after_reading,
             const std::shared_ptr<const std::atomic<bool>>& is_called_off = nullptr);
  /// Removes the checkpoint or start whose place the last `write` has taken.
  void remove_previous(Group& group);

  /// Throws if another run has taken the folder over, or has finished there.
  void require_no_successor(Group& group);
  /// Succeeds only if nothing is left to resume from. `base` is as it was when the work ended.
  void remove_all(Group& group, const Entry& base);

 private:
  enum class Flush : bool { no, yes };

  /// Runs `work(folder, errand)` on the disk's thread, and returns its result.
  template <typename Work>
  auto on_disk(Work work);

  void note_whole(const Label& label);
  void agree_on_subject(Group& group);
  void withdraw_interrupted(Group& group);
  Survey survey();
  Survey survey_on_all(Group& group);
  Survey survey_or_begin(Group& group);
  bool is_shared(Group& group, const Survey& found, Start start);
  void require_usable(const Survey& found, const Group& group);
  [[nodiscard]] std::uint32_t writer_in(const Group& group) const;
  [[nodiscard]] bool is_own(const Survey& survey, const Group& group) const;
  /// Throws unless the folder holds this run's newest checkpoint or its start, or is there
  /// with no checkpoint and that `may_be_empty`.
  Survey survey_as_owner(const Group& group, bool may_be_empty = false);
  /// Runs steps in which the leader alone may find the folder lost, and asks all members if it
  /// does.
  void with_a_second_opinion(Group& group, const std::function<void()>& steps);
  [[noreturn]] void fail_as_unseen(const Group& group) const;
  [[noreturn]] void fail_as_unshared(const Group& group, const std::string& name) const;
  [[noreturn]] void fail_as_overtaken(const Survey& survey) const;
  [[noreturn]] void fail_as_taken_in_save() const;
  /// For the checkpoint `known`, or for this run's start if there is none.
  [[noreturn]] void fail_as_gone(const Survey& survey, const Entry& known) const;

  void remove_outdated(Survey& found);
  void remove_spent_bars(const Survey& found);
  void make_draft(const Group& group, const Label& label);
  /// Shuts out all other saves that are under way, and returns the highest number in use.
  std::uint64_t claim(Group& group, const Label& label);
  void begin_files(const Group& group, Draft& draft, Share share,
                   std::shared_ptr<const std::atomic<bool>> is_called_off);
  void begin_publishing(Draft& draft);
  void give_up(Group& group, const Label& label);
  /// As `Group::by_leader`. What the step removes is only withdrawn, and then all members delete
  /// its files together.
  void by_leader_with_help(Group& group, const std::function<void()>& step);
  void erase(const std::vector<Entry>& withdrawn);
  /// Throws if one of them keeps its name.
  void remove(const std::vector<Entry>& entries, Flush flush);
  void remove_starts(const std::vector<Start>& starts, Flush flush);
  void remove_drafts(const Survey& found, Flush flush);
  void try_to_remove(const std::vector<Entry>& entries);
  void warn_of_leftover(const Error& error);

  Channel node_;
  Disk disk_;
  std::filesystem::path path_;
  Subject subject_;
  std::uint32_t run_;  ///< Random, and the same in all processes of this run and of its resumes.
  std::uint64_t earlier_views_;
  bool has_both_levels_;
  std::uint32_t history_ = 0;  ///< Of the leader's present save.
  Lineage lineage_;            ///< Likewise.
  Start start_ = 0;            ///< What this run found or made in place of a checkpoint.
  Entry base_{};
  Entry
      known_{};  ///< The newest checkpoint that this run is known to have found whole, or written.
  Entry draft_{};                ///< The last that this process has made.
  std::vector<Entry> previous_;  ///< What the leader left standing before it wrote.
  std::vector<Start> previous_starts_;
  std::uint64_t interrupted_ = 0;  ///< The nonce of a save that has begun and not succeeded.
  std::optional<std::vector<Entry>> to_erase_;  ///< Set during a step of `by_leader_with_help`.
  std::uint64_t most_parts_ = 0;                ///< Of any checkpoint that this process has seen.
  mutable std::mutex step_mutex_;
  std::optional<std::uint64_t> step_;
  bool has_tried_to_save_ = false;
  bool has_saved_ = false;
  bool is_finishing_ = false;
  bool has_flushed_parents_ = false;
  bool has_told_of_fresh_start_ = false;
  bool has_warned_of_leftover_ = false;
};

template <typename Work>
auto SharedFolder::on_disk(Work work) {
  using Result = std::invoke_result_t<Work, const Folder&, Errand&>;
  if constexpr (std::is_void_v<Result>) {
    disk_.run(path_, [folder = Folder(path_, subject_), work = std::move(work)](Errand& errand) {
      work(folder, errand);
    });
  } else {
    const auto result = std::make_shared<Result>();
    on_disk([result, work = std::move(work)](const Folder& folder, Errand& errand) {
      *result = work(folder, errand);
    });
    return Result(std::move(*result));
  }
}

}  // namespace landfall::checkpoint

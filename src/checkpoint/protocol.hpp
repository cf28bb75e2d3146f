#pragma once

#include <optional>
#include <vector>

#include "bootstrap/board.hpp"
#include "checkpoint/advance.hpp"
#include "checkpoint/background.hpp"
#include "checkpoint/capture.hpp"
#include "checkpoint/copies.hpp"
#include "checkpoint/group.hpp"
#include "checkpoint/handover.hpp"
#include "checkpoint/own_output.hpp"
#include "checkpoint/parts.hpp"
#include "checkpoint/shared_folder.hpp"
#include "checkpoint/spreading.hpp"

namespace landfall::checkpoint {

/// The calls of `Checkpoints`, as one member's steps on one thread. They block, and throw
/// `Exception`. docs/internals/checkpoints.md gives the reasons for their order.
class Protocol {
 public:
  Protocol(const Channel& node, const Waiter& waiter, const CheckpointOptions& options);
  Protocol(const Protocol&) = delete;
  /// The handover outlives it, but its images need not. Before a `restore`, they may be another's.
  ~Protocol() {
    if (has_served_) handover_->finish();
  }

  struct Save {
    std::uint64_t step = 0;
    std::vector<SavedBlock> blocks{};
    bool to_folder = false;
    /// Is called once the blocks' `bytes` are needed no more, unless the save fails first.
    std::function<void()> release{};
  };

  Restored restore(const View& view, const std::vector<PartId>& parts);
  void save(Save save);
  void finish();

  /// Whether the members' memory holds a checkpoint that may still be needed.
  [[nodiscard]] bool relies_on_copies() const {
    return stage_ != Stage::finished && ((!is_last_in_folder_ && last_.sequence > 0) || written_);
  }
  [[nodiscard]] const Pairs& pairs() const { return pairs_; }
  /// Whether the last `restore` has proved a loss that nothing could repair.
  [[nodiscard]] bool is_last_lost() const { return is_last_lost_; }
  /// Any thread may call it.
  [[nodiscard]] std::optional<std::uint64_t> step_in_folder() const {
    return folder_ ? folder_->step() : std::nullopt;
  }

 private:
  /// From `closing` on all members have called `finish`, and from `removing` on the log says so.
  enum class Stage : std::uint8_t { outside, open, closing, removing, finished };

  /// A whole checkpoint in memory, and the note of its commit.
  struct Written {
    Label label;
    std::string note;
  };

  /// What the members know of the job's plan between them.
  struct Outlook {
    bool is_change_due = false;
    std::vector<Rank> leaving{};
    bool may_job_end = false;  ///< So the save must not be only in memory.
    bool has_skipped_the_folder = false;
  };

  [[nodiscard]] bool uses_memory() const { return !folder_ || background_; }
  Restored try_to_restore(const View& view, std::vector<PartId> parts);
  void require_restored() const;
  void enter(const View& view);
  std::vector<RestoredBlock> read_from_either_level(const std::vector<PartId>& parts);
  void locate();
  Error log_what_was_found();
  std::vector<RestoredBlock> locate_and_read(const std::vector<PartId>& parts);
  std::vector<RestoredBlock> read_sound_copies(const std::vector<PartId>& parts);
  std::vector<RestoredBlock> read(const std::vector<PartId>& parts);
  void require_empty(std::vector<PartId> dropped);
  Plan agree_on_plan(Save& save);
  Outlook agree_on_outlook();
  // These return what the save has made ready for.
  Outlook save_in_folder(Save& save);
  Outlook save_in_memory(Save& save);
  std::optional<Error> write_and_wait(const Plan& plan, bool insists, bool was_cut);
  bool await_background(bool insists);
  void log_standing();
  void make_up_for_a_write();
  void keep_on_two_hosts(const Label& label, const Captured& captured,
                         std::span<const Rank> leaving);
  [[noreturn]] void make_way(const Outlook& outlook);
  void commit_written();
  void repeat_failed_commit();
  void adopt(const Label& saved);
  void conclude();
  Error commit(const Commit& commit);
  void commit_patiently(const Commit& commit);

  Channel node_;
  Waiter waiter_;
  std::uint64_t options_hash_;
  bootstrap::BoardSlot board_ = bootstrap::BoardSlot::inherited();
  OwnLines own_lines_;
  std::optional<SharedFolder> folder_;
  const std::shared_ptr<Handover> handover_;
  const std::shared_ptr<Copies> copies_;
  std::optional<Group> group_;
  Parts parts_;
  std::vector<PartId> restored_;  ///< By this member, of the last checkpoint and in this view.
  Pairs pairs_;                   ///< As the last save or restore in memory has left them.
  bool has_served_ = false;
  Stage stage_ = Stage::outside;
  Label last_{};  ///< The checkpoint that counts. Its sequence is 0 if there is none.
  bool is_last_in_folder_ = false;
  bool owes_a_write_ = false;            ///< One was due at a save that ended its view.
  bool has_looked_for_a_write_ = false;  ///< In this view, so that one may be under way.
  /// Why this view's checkpoint comes from the folder, though the log names one in memory.
  Error loss_in_memory_{};
  std::uint64_t logged_sequence_ = 0;  ///< The next save's must be higher, even after that.
  bool is_in_the_log_ = false;         ///< Whether this run has any commit.
  /// Whether `restore` gives `last_` without a look at the folder, as several calls in a row must.
  bool is_last_settled_ = false;
  /// Whether `restore` has proved that it is lost from memory, so that the program may start again.
  bool is_last_lost_ = false;
  Error restore_failure_{};  ///< Of the last `restore`.
  /// Its commit has not been seen to succeed, though it may have.
  std::optional<Written> written_;
  /// Likewise. A view may repeat a commit only with the same note.
  std::optional<Standing> found_;
  Commit last_commit_{};
  Entry final_base_{};  ///< The folder's base when the work ended.
  Advance advance_{node_, copies_};
  std::optional<Background> background_;  ///< Only with both levels.
};

}  // namespace landfall::checkpoint

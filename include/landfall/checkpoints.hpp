#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "landfall/store.hpp"
#include "landfall/view.hpp"

namespace landfall {

/// A share of the job's state that one member saves, and that any member can restore. A runtime
/// chooses how many there are, and keeps that number if it resumes on another number of ranks.
using PartId = std::uint32_t;

inline constexpr PartId max_parts = 1U << 18;

struct SavedBlock {
  PartId part = 0;
  BlockKey key = 0;  ///< For the program's use. A block is compared with the last under its key.
  ConstBuffer bytes{};
  /// In place of `bytes`, for a block that never changes. A checkpoint in memory then keeps this
  /// pin and no copy, until a later one has taken its place. Any of Landfall's threads may drop the
  /// pin.
  Pinned pinned{};
};

struct RestoredBlock {
  PartId part = 0;
  BlockKey key = 0;
  Pinned bytes{};  ///< Aligned to 64 bytes. It may keep its whole part in memory.
};

/// What `Checkpoints::restore` completes with. All members of a view get the same `state` and
/// `step`.
struct Restored {
  enum class State : std::uint8_t {
    fresh,     ///< Nothing has been saved, so the work starts from its beginning.
    saved,     ///< `step` and `blocks` are those of the last checkpoint.
    finished,  ///< `Checkpoints::finish` has succeeded, so nothing is left to do.
  };

  Error error{};
  State state = State::fresh;
  std::uint64_t step = 0;
  std::vector<RestoredBlock> blocks{};  ///< By rising part, then in the order of saving.
  /// The last checkpoint was lost from memory, so this is the folder's newest, which may be older.
  bool has_fallen_back = false;
  /// With `bad_checkpoint`: nothing could bring it back, so the work may start from its beginning.
  bool may_start_again = false;

  [[nodiscard]] bool ok() const { return !error; }
};

struct CheckpointOptions {
  /// A folder that all hosts share. A later job also resumes from it, and of two runs on it only
  /// the first to save goes on saving. Empty: each part is kept in the memory of two hosts, and
  /// lasts as long as the job.
  std::string folder{};
  /// Says what the job computes, and on which input. A folder needs one, since a checkpoint that
  /// was saved with another subject is refused.
  std::string subject{};
  /// Above zero, the job keeps both levels. Each save goes to memory, and one in each such time
  /// also goes on to the folder, in the background.
  std::chrono::milliseconds folder_every{};
};

struct SaveOptions {
  /// Runs once, and never with an error, as soon as the save has let go of the blocks' `bytes`. It
  /// is queued before the save's callback. In memory that takes one copy, and waits for no other
  /// member.
  Callback released{};
  /// With both levels, the save succeeds only once it is in the folder too. All members must agree.
  bool to_folder = false;
};

/// Saves the members' blocks where they outlive any one host, and restores them in a later view.
///
/// Keep one for the life of the process, since it holds other ranks' copies. In each view, all
/// members call `restore` first, and then make the same further calls in the same order. No call
/// blocks, and no worker copies or writes a block.
///
/// These errors reach all members alike, and the view goes on. After any other, ask for the next.
///
/// - `save_skipped`, from `save`: a disk, the memory or the keeper has failed it. Nothing is lost,
///   so go on and save later.
/// - `try_again`, from `restore` or `finish`: a disk or the memory has failed it, which says
///   nothing about the checkpoint. Call again, and do not start from the beginning. `no_keeper` is
///   the same for a keeper that is down.
/// - `bad_checkpoint`: it is proved lost or damaged, or the folder is another job's. End the job,
///   unless `restore` says that the work `may_start_again`.
/// - `invalid_argument`: the calls are wrong.
///
/// Once `restore` has failed, `save` and `finish` fail with the same code and change nothing, until
/// a `restore` succeeds. Only a checkpoint that is proved lost from memory may be saved over.
///
/// A program that uses this must not call `View::commit`. A node can have only one in its life, so
/// work that follows `finish` needs a stage of its own. A call with no callback reports its failure
/// as a send does. Copies travel at the lowest priority. A slow disk is waited for, and logged
/// after `warn_after`. If the view ends or the node closes meanwhile, the call fails at once on
/// every rank, and the blocks are free.
class LANDFALL_API Checkpoints {
 public:
  /// No message is sent. It will use the last two of each view's channels. Throws `Exception` if
  /// the node has another or has used one, if a folder has no subject, or if
  /// `folder_every` has no folder.
  explicit Checkpoints(const Channel& node, const CheckpointOptions& options = {});
  Checkpoints(Checkpoints&& other) noexcept;
  Checkpoints& operator=(Checkpoints&&) = delete;
  /// Ends the pending calls, on all members, and waits until they have let go of the blocks.
  ~Checkpoints();

  /// Fetches these parts of the last checkpoint that counts. Several members may want one part. By
  /// the time it succeeds, the checkpoint would outlive the loss of another host.
  ///
  /// A checkpoint has every part up to the highest that has been saved or asked for, and a higher
  /// one is refused. An empty part is restored as no blocks.
  void restore(const View& view, std::vector<PartId> parts, Function<void(Restored)> callback);

  /// Each part has its blocks from one member, or is empty. They must not change until `released`
  /// or the callback starts. Success means that this checkpoint has taken the last one's place.
  /// After a failure, a later view restores either that one or this, whole. Like `finish`, it
  /// refuses to drop a part that no member has restored.
  ///
  /// If a member has a `View::notice`, the copies go to hosts that stay, and the job changes as
  /// soon as the save has counted. It then fails with `revoked`, and the next view restores it.
  ///
  /// Only the job that saved a part, on no fewer ranks, may drop it unread. `step` is any number,
  /// the same on all members. A block that has changed under its pin gives `invalid_argument`. With
  /// a folder alone, the blocks are released once this rank has written them. In memory, `released`
  /// waits for the earlier calls, and for other members only if the last save's commit has failed
  /// and must be repeated.
  void save(std::uint64_t step, std::vector<SavedBlock> blocks, Callback callback,
            SaveOptions options = {});

  /// The step of the last checkpoint that this process has seen whole in the folder, if any.
  [[nodiscard]] std::optional<std::uint64_t> step_in_folder() const;

  /// Call it once the job's results are safe, and before any member exits. It succeeds only if no
  /// checkpoint is left. A member that misses the news gets `finished` in its next view.
  ///
  /// It flushes `stdout` and `std::cout`, and waits until the launcher has written what the ranks
  /// have printed. It waits up to six times `peer_timeout` for a keeper that is down. Without this
  /// call, a fault at the very end could leave some ranks to redo the work of others that have
  /// exited.
  void finish(Callback callback);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// Gives each of `parts` parts to a member, evenly. Part P stays with rank P while that is a
/// member. The result is indexed by part.
LANDFALL_API std::vector<Rank> deal_parts(const View& view, PartId parts);

}  // namespace landfall

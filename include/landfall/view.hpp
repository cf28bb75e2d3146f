#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "landfall/collectives.hpp"

namespace landfall {

namespace detail {
struct ViewState;
}

inline constexpr std::size_t max_commit_note_bytes = 4096;
/// As a commit's number, it says that the program's work is done and its results are safe. A rank
/// that is lost after that fails the job. The number just below is kept for `Checkpoints`.
inline constexpr std::uint64_t final_commit = UINT64_MAX;

/// What the job's log says about a checkpoint. The data itself is the program's to keep.
struct Commit {
  std::uint64_t number = 0;
  std::string note{};  ///< Any bytes, such as who holds which copy.
};

/// Says that the job is to change at its next checkpoint, as after `landfall drain` or `landfall
/// add`.
struct Notice {
  std::vector<Rank> leaving{};  ///< Members, in rising order. Spares may take over their ranks.
  std::vector<Rank> coming{};   ///< Vacant ranks, in rising order.
  /// By when the first of the leavers must have gone, or the maximum.
  std::chrono::system_clock::time_point deadline = std::chrono::system_clock::time_point::max();

  explicit operator bool() const { return !leaving.empty() || !coming.empty(); }
  bool operator==(const Notice&) const = default;
};

/// A numbered list of the processes that work together, which is the same on all of them. Copies
/// are cheap and name the same view. `Node::next_view` gives one.
///
/// It *ends* when a member is lost, retired or replaced, when a new process has joined, when a
/// member asks for the next view, or when one of its channels is revoked. All its channels are then
/// revoked on every member, so whatever waits on them fails, and the program asks for the next.
///
/// A rank that is not a member, or a channel's index that is too high, throws `Exception`.
class LANDFALL_API View {
 public:
  static constexpr unsigned channel_count = 8;

  /// No view, as comes with an error. Only `operator bool` may be called on it.
  View() = default;
  explicit View(std::shared_ptr<detail::ViewState> state) : state_(std::move(state)) {}
  explicit operator bool() const { return state_ != nullptr; }

  /// 1 for the job's first view, and one more for each later one.
  [[nodiscard]] std::uint64_t number() const;
  /// In rising order. Ranks keep their numbers, so there may be gaps. This rank is one of them.
  [[nodiscard]] std::span<const Rank> members() const;
  /// Of the process that holds a member's rank. It is higher in a replacement, which has none of
  /// its predecessor's memory.
  [[nodiscard]] std::uint32_t generation_of(Rank member) const;
  /// The lowest member that listens on the same address.
  [[nodiscard]] Rank host_of(Rank member) const;

  /// One of `channel_count` tag spaces, on which nothing from another view can arrive.
  [[nodiscard]] Channel channel(unsigned index = 0) const;
  /// Of all members, on a further channel.
  [[nodiscard]] Collectives& collectives() const;

  /// Runs `callback` once the view has ended or the node has closed, with the cause as its error.
  /// With `AtOnce` it needs no worker, so it can set a flag that cuts long tasks short.
  void on_end(Callback callback) const;

  /// What is due, as far as this process has heard. The members hear of it at slightly different
  /// times, so let them agree on the step at which they save, as in a reduction that they make
  /// anyway. `Checkpoints::save` does the rest. Any thread may call it, and it sends nothing.
  [[nodiscard]] Notice notice() const;
  /// Runs `callback` once: as soon as there is a notice, or with an error if the view ends first.
  void on_notice(Callback callback) const;

  /// The last commit before this view began, if there was one.
  [[nodiscard]] const std::optional<Commit>& committed() const;
  /// Enters `commit` in the job's log, so that later views start from it. Call it once all have
  /// saved their data. Any number of members may make the same commit, and one that a higher number
  /// of this view has overtaken changes nothing. It succeeds once the entry would outlive the
  /// keeper, for which a keeper that runs by itself waits until every member has a copy.
  ///
  /// Fails with `revoked` if the log has ended this view or one of its members first, and with
  /// `invalid_argument` if this view has committed the same number with another note. After any
  /// other failure the outcome is unknown, until the next view's `committed` tells.
  ///
  /// It need not be awaited before `next_view`: it counts in its own view, or fails. Pass a barrier
  /// before deleting the data of the previous commit.
  void commit(Commit commit, Callback callback) const;
  /// The same, for data that would outlive a host even without the ranks in `notice.leaving`. The
  /// keeper applies the notice right at this commit, unless that has been withdrawn or a member is
  /// lost first. The view then ends, and those that leave get `replaced` from `next_view`.
  void commit(Commit commit, const Notice& notice, Callback callback) const;

 private:
  std::shared_ptr<detail::ViewState> state_;
};

/// Whether an operation on a view's channel fails with this code because the job has changed, so
/// that the work can go on in the next view.
constexpr bool calls_for_next_view(ErrorCode code) {
  return code == ErrorCode::revoked || code == ErrorCode::peer_lost || code == ErrorCode::peer_left;
}

/// What `Node::next_view` completes with.
struct NextView {
  Error error{};
  View view{};  ///< Empty if there is an error.

  [[nodiscard]] bool ok() const { return !error; }
};

}  // namespace landfall

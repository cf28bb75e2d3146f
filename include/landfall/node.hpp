#pragma once

#include <memory>

#include "landfall/channel.hpp"
#include "landfall/closed.hpp"
#include "landfall/idle_wait.hpp"
#include "landfall/options.hpp"
#include "landfall/peer_event.hpp"
#include "landfall/snapshot.hpp"

// That mode changes the containers that cross the interface, so a mixed build must not link.
#ifdef _GLIBCXX_DEBUG
#define LANDFALL_CONTAINER_ABI [[gnu::abi_tag("glibcxx_debug")]]
#else
#define LANDFALL_CONTAINER_ABI
#endif

namespace landfall {

class Collectives;
struct NextView;

/// One rank of a job, and its channel 0.
class LANDFALL_API Node : public Channel {
 public:
  /// Blocks until every rank has joined or, in a restarted process, until every other rank has
  /// shut out the old one. Throws `Exception`. `queue` must outlive the node and its channels.
  LANDFALL_CONTAINER_ABI static Node join(const Options& options, ReadyQueue& queue);

  Node(Node&& other) noexcept;
  Node& operator=(Node&&) = delete;
  /// Closes the node. It waits up to 5 s for a peer-event handler that runs on another thread, and
  /// none starts afterwards, so the handler may use the node.
  ///
  /// If `close` would return an error now, this ends the process with that error and the status
  /// `LANDFALL_EXIT_UNHEARD_FAILURE`. `exit(0)` closes a node in the same way.
  ///
  /// That status replaces the one that `main` returns. To keep your own, call `exit`, or check
  /// `close` first. If an exception destroys the node, the process goes on to report it, and gets
  /// that status only in place of 0.
  ///
  /// At `exit(0)` or `quick_exit(0)`, Landfall acts after the exit handlers and static destructors.
  /// From then on it reads no buffer, and receives and confirms nothing. These count as unheard
  /// failures there:
  ///
  /// - A send that is still unconfirmed once the node has closed, even with a callback.
  /// - A pending collective, commit or save, or a pending receive with no callback.
  /// - A failure whose callback is still queued a second later. For a receive, get or publish, only
  ///   `too_large`, `invalid_argument`, `no_room`, or `peer_lost` outside a view count. So does
  ///   `peer_left` there, for a receive that the program has not cancelled or closed its node on.
  /// - A failure in a `Pending` that was never awaited, or in a result of `close` that nobody
  ///   looked at. A cast to `void` is no look.
  ~Node();

  /// 0 in the rank's first process, and higher in each replacement.
  [[nodiscard]] std::uint32_t generation() const;

  /// Completes once every rank has entered its own barrier of the same number.
  void barrier(Callback callback) const;
  /// The job-wide collectives, on the reserved channel. A failure or a restart ends them.
  [[nodiscard]] Collectives& collectives() const;

  /// Replaces the handler. It hears of every peer whose state this node learns.
  void on_peer_event(PeerEventHandler handler) const;
  /// From now on, notices the loss of these peers even while no operation involves them.
  ///
  /// Without it, a silent peer is lost only while an operation involves it, or if a collective with
  /// it is revoked after 5.5 s of that silence.
  void watch(Sources peers) const;
  /// Asks for a fresh session with a lost peer. Completes once the peer has readmitted this rank
  /// too, as a replacement does by joining. Fails if the peer stays unreachable.
  ///
  /// Call it on the peer event `ready`, since it fails if no replacement has joined within about 8
  /// s.
  void readmit(Rank peer, Callback callback = {}) const;

  /// Ends this rank's present `View`, if it has one, and completes with the job's next. That begins
  /// once every process that holds a rank has asked for it and is in session with all the others.
  /// It readmits them itself, and the keeper retires those that stay out of reach.
  ///
  /// Every send and receive on the old view's channels completes first, and their failures count
  /// as heard. Calls that are pending together get the same view. Fails with `replaced` if this
  /// process is retired, and with `no_keeper` if the keeper has not answered for `peer_timeout`
  /// and one last call.
  ///
  /// Call it once for each view that has ended, since a second call ends the next view too. Like a
  /// barrier, it waits for a member that is busy. Afterwards this rank takes no messages from any
  /// process outside the view, on any channel.
  void next_view(Function<void(NextView)> callback) const;
  /// Ends every process of the job at once, with the exit status `code`, from 1 to 255. Nothing is
  /// restarted, no destructor runs, and `cause` is printed once. It takes a second at most.
  [[noreturn]] void abort(int code, std::string_view cause) const;

  /// Completes after every send and receive posted before it. It carries the first error among
  /// those that were posted since the last drain and had no callback.
  void drain(Callback callback) const;

  /// Takes a snapshot and hands it to `callback` through the ready queue. These callbacks run one
  /// at a time.
  void inspect(Function<void(Snapshot)> callback) const;

  /// Says that a task has ended, which should have taken `expected` and took `spent` on the wall
  /// clock. By that a job tells a slow host from a busy one, and moves its ranks to a spare.
  ///
  /// Only the ratio between hosts counts, so `expected` may be any measure of the task's cost that
  /// is the same on all. Leave waits for other ranks out of `spent`. A task whose `expected` is not
  /// positive is ignored. Any thread may call it, and it takes no lock and makes no system call.
  ///
  /// `landfall trace` shows a task that has a `label`, of which 23 bytes are kept. While that
  /// records, such a call costs as much as a post.
  void note_work(std::chrono::nanoseconds expected, std::chrono::nanoseconds spent,
                 std::string_view label = {}) const noexcept;

  /// For a scheduler whose idle workers should sleep on this node's sockets: one for each worker.
  /// It holds two descriptors, and may outlive the node. Throws `Exception` if it cannot have them.
  [[nodiscard]] std::unique_ptr<IdleWait> make_idle_wait() const;

  /// Ends pending operations with `closed`, tells the peers, and returns when every completion is
  /// in the ready queue. It waits for no callback, so a callback may call it.
  ///
  /// Returns the first failure among the sends and receives that had no callback, unless the
  /// program has heard of it from a drain or an earlier `close`. If the program never looks at the
  /// result, that failure stays unheard, and the process cannot end with status 0. Leaving with the
  /// last copy of a checkpoint's part is such a failure too.
  Closed close() const;  // NOLINT(modernize-use-nodiscard): dropping it loses nothing

 private:
  explicit Node(std::shared_ptr<detail::Core> core);

  std::unique_ptr<Collectives> collectives_;
};

}  // namespace landfall

#undef LANDFALL_CONTAINER_ABI

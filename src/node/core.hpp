#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "bootstrap/join/join.hpp"
#include "landfall/ordered_queue.hpp"
#include "net/control_loop.hpp"
#include "node/anchors.hpp"
#include "node/buffers.hpp"
#include "node/copy_budget.hpp"
#include "node/handler_gate.hpp"
#include "node/observing/observers.hpp"
#include "node/refusals.hpp"
#include "node/sum_threads.hpp"
#include "node/views/agent.hpp"
#include "os/thread.hpp"

namespace landfall::detail {

struct Recycle {
  void operator()(protocol::Operation* operation) const { operation->recycle(); }
};
/// An operation that is not posted yet. If filling it in throws, it goes back to the pool.
using Draft = std::unique_ptr<protocol::Operation, Recycle>;

/// What a Node and all its channels, messages and offers share.
class Core : public std::enable_shared_from_this<Core> {
 public:
  static std::shared_ptr<Core> start(const Options& options, ReadyQueue& queue);

  Core(const Options& options, bootstrap::Membership membership, ReadyQueue& queue);
  ~Core();

  /// As `shared_from_this`, for what is done with each message.
  [[nodiscard]] std::shared_ptr<Core> hold() { return anchors_.hold(*this); }

  /// It allocates nothing, since a node may be destroyed by the unwinding from a std::bad_alloc.
  void close();
  [[nodiscard]] bool is_closing() const { return closing_; }
  /// `work` may block and use the node. It may be run more than once, and must not throw.
  void before_leaving(Function<void()> work);
  /// Runs that work, as `close` does first. The control thread cannot wait for it, and skips it.
  void prepare_to_leave();
  /// Once it has closed, adds the collectives that are bound to fail to the unheard failures.
  void note_alarms();
  /// Ends the process if a transfer has failed and the program has not been told.
  void insist_on_no_unheard_failure();

  /// Completes a post that the engine never sees. Without a callback, the next drain is told.
  void refuse(Callback callback, Completion result, ErrorCode code, std::string message,
              protocol::Operation::Kind kind = protocol::Operation::Kind::standing);
  /// If the process has too many pending, it comes with its `failure`.
  static Draft allocate(protocol::Operation::Kind kind, Callback& callback);
  /// Posts it, or refuses it if it has a `failure`, or its ranks or its buffers are not valid.
  OperationId post(Draft operation);
  /// Hands the buffer of `carrier`, which is never posted itself, to the operation with that id.
  void supply_buffer(OperationId id, Draft carrier);
  /// Runs `work` on the control thread.
  void command(Function<void(protocol::Engine&)> work);
  /// False if it has been refused. Unless it has matched already, it keeps its place on its tag.
  bool validate(Draft& operation, bool has_matched = false);

  void trace_task(std::string_view label, std::chrono::nanoseconds spent) noexcept {
    observers_.trace_task(label, spent);
  }

  /// What `Sources::any()` stands for: the members of the newest view, if that leaves a rank out.
  Sources members();
  void set_members(const std::vector<Rank>& members);

  const Rank rank;
  const Rank size;
  const std::uint32_t generation;
  const wire::Endpoint endpoint;
  const std::string rack;
  const bootstrap::EarlierStages earlier;
  const Clock::duration warn_after;
  ReadyQueue& users_queue;
  const std::shared_ptr<ReadyQueue> queue;
  const std::shared_ptr<CopyBudget> copy_budget;
  /// Callbacks of `inspect` pile up behind long tasks, and usually write to the same place.
  const std::shared_ptr<ReadyQueue> inspections = OrderedQueue(*queue).shared_state();
  std::shared_ptr<void> collectives_state;
  std::shared_ptr<void> store_state;
  std::atomic<bool> has_checkpoints = false;
  const std::shared_ptr<HandlerGate> handler_gate = std::make_shared<HandlerGate>();
  SumThreads sum_threads;
  WorkMeter work;
  ViewAgent views;
  net::ControlLoop loop;
  std::weak_ptr<void> handover;  ///< Of the copies of checkpoints.
  /// A failure that `close` returns, but that nobody has to hear. Only `before_leaving` work sets
  /// it.
  Error error_of_leaving;

 private:
  /// Sets the `failure` of a send that is too large for its channel.
  void check_if_urgent(protocol::Operation& operation);

  Anchors<Core> anchors_;
  std::mutex members_mutex_;
  Sources members_ = Sources::any();
  std::mutex leaving_mutex_;
  Function<void()> before_leaving_;
  Refusals refusals_{loop};
  Observers observers_{loop, views, work};
  os::Thread thread_;
  std::once_flag joined_;
  std::atomic<bool> closing_ = false;
  protocol::Operation close_request_;  ///< Its `size` is the time that `close` has taken so far.
};

/// For a replacement that has just joined. Members that leave can hand it their copies of a
/// checkpoint from now on, however long its program takes to get to `restore`.
void shelter_copies(const Channel& node);

}  // namespace landfall::detail

#pragma once

#include <absl/functional/function_ref.h>
#include <deque>
#include <map>
#include <vector>
#include "protocol/base/shards.hpp"

#include "protocol/base/gap_observer.hpp"
#include "protocol/base/host.hpp"
#include "protocol/base/operation.hpp"
#include "protocol/base/table.hpp"
#include "protocol/base/transfer_observer.hpp"
#include "protocol/base/unheard_failures.hpp"

namespace landfall::detail {
struct Awaited;
}

namespace landfall::protocol {

class OtherWaits;

/// Work that later drains wait for although it is no single operation, such as a collective.
struct Hold {
  std::uint64_t order = 0;      ///< As an operation's.
  bool borrows_buffer = false;  ///< Then not even closing gives it up.
  bool holds_drains = true;     ///< Otherwise only an exit takes note of it.
  ChannelId channel = 0;
  /// Of a collective with no callback, or with `awaited`. It is set once that is bound to fail.
  const std::atomic<bool>* alarm = nullptr;
  /// Of its `Pending`. Once that is dropped, the work counts as having no callback.
  std::shared_ptr<const detail::Awaited> awaited{};
  bool is_reported = false;
  ListHook by_age{};
};

/// Every operation enters and leaves through here, which is why each completes exactly once.
///
/// A failure that no callback hears belongs to the first drain after the call that accepted it.
/// Until that drain completes, the failure of a transfer or a hold is also among the `unheard`.
class Ledger {
 public:
  using AgeList = List<Operation, &Operation::by_age>;

  explicit Ledger(Shards& shards) : shards_(shards) {}

  void open(Operation& operation);
  /// Null unless it is open. A shard finds only those that were posted for its own peers.
  [[nodiscard]] Operation* find(std::uint64_t id) const;
  void complete(Operation& operation);
  /// Opens and completes a send or receive that came with its `failure`.
  void refuse(Operation& operation);
  void set_gap_observer(GapObserver& gaps) { gaps_ = &gaps; }
  void note_cancel(const Operation& first) {
    if (gaps_ != nullptr) gaps_->note_cancel(first);
  }
  void note_session(Rank peer, bool is_live, bool is_loss) {
    if (gaps_ != nullptr) gaps_->note_session(peer, is_live, is_loss, last_order());
  }
  /// Reports the failure now. The operation stays open, as one of the library's own.
  void complete_early(Operation& operation, CauseRef failure);
  /// Ends an operation that has no callback and that the application has never seen.
  void discard(Operation& operation);
  /// Drains that come later wait for it.
  void open(Hold& hold);
  /// `unheard` is its failure, if it has one that no callback was told of.
  void complete(Hold& hold, const CauseRef& unheard);
  /// For a post that was refused before it became an operation, and had no callback.
  void note_refusal(const CauseRef& cause, Operation::Kind kind = Operation::Kind::standing);
  /// The program has gone on to that view, so it has heard that the earlier ones have failed.
  void excuse_views_before(std::uint64_t view);
  /// Any thread may use these.
  [[nodiscard]] const std::shared_ptr<UnheardFailures>& unheard() const { return unheard_; }
  /// The process is exiting, so no callback can be relied on. None is queued from now on, and every
  /// send that fails is unheard.
  void stop_reporting() { is_reporting_ = false; }
  [[nodiscard]] bool is_reporting() const { return is_reporting_; }
  /// Adds to the `unheard` each hold that borrows a buffer.
  void give_up_work();
  /// For `close`, which cannot wait for a worker to end them: adds each hold whose alarm is set,
  /// unless a drain waits for it.
  void note_alarms();
  /// Adds to the `unheard` each pending send that is not known to have succeeded, and each such
  /// receive that has no listener.
  void give_up_transfers();
  /// No post can succeed any more, so drains fail with `cause` rather than wait for a hold.
  void give_up_holds(const CauseRef& cause) { holds_end_ = cause; }
  /// Completes some of the drains that have nothing left to wait for.
  void complete_drains();
  [[nodiscard]] bool has_due_drains() const;
  /// A drain may be waiting for a step that runs on a worker, which closing must not wait for.
  [[nodiscard]] bool has_only_drains() const { return open_count() == drains_.size(); }
  /// Queues a callback that belongs to no operation, in order with those that do.
  void add_job(Function<void()> function) { turn_->ready.push(Job::from(std::move(function))); }
  /// The same for one that is to run on the engine's thread.
  void add_job_at_once(Function<void()> function) {
    turn_->ready.push(turn_->at_once.emplace_back(Job::from(std::move(function))));
  }
  /// The same for a log line, which is dropped if the workers are too far behind. `make` is told
  /// how many were dropped just before it.
  void add_log_job(absl::FunctionRef<Function<void()>(std::uint64_t dropped)> make);
  /// Gives `now` as their `ready_at` to the completions that have none yet.
  void stamp(Time now);
  [[nodiscard]] Time last_ready_at() const { return turn_->last_ready_at; }
  /// Null unless the node is being traced. Its calls need the shards' guard.
  [[nodiscard]] TransferObserver* observer() const {
    return observer_.load(std::memory_order_relaxed);
  }
  void set_observer(TransferObserver* observer) { observer_ = observer; }
  std::vector<std::shared_ptr<const OtherWaits>>& other_waits() { return other_waits_; }
  void deliver(EngineHost& host);
  /// For a callback inside `deliver` that will never return. False if completions are left
  /// unqueued.
  bool abandon_delivery(EngineHost& host);

  void lend_shards();
  void recall_shards();

  // These are about the application's sends and receives.
  [[nodiscard]] std::vector<const Operation*> oldest_pending(std::size_t most) const;
  [[nodiscard]] std::vector<const Operation*> newest_pending(std::size_t most) const;
  [[nodiscard]] bool is_any_pending(absl::FunctionRef<bool(const Operation&)> is_wanted) const;
  /// The oldest of those that this has not returned yet, if it was posted by `time`. Otherwise
  /// null.
  const Operation* take_next_posted_by(Time time);
  /// The oldest send, receive or handler on the channel that this has not returned yet, or null.
  Operation* take_next_on(ChannelId channel);
  [[nodiscard]] bool has_untaken_on(ChannelId channel);
  [[nodiscard]] bool is_any_on(ChannelId channel,
                               absl::FunctionRef<bool(const Operation&)> is_wanted);
  /// The `order` of the newest operation.
  [[nodiscard]] std::uint64_t last_order() const { return turn_->opened; }
  [[nodiscard]] std::uint64_t open_count() const;
  [[nodiscard]] std::vector<ChannelId> channels_to_revoke_on_close() const;

 private:
  struct OnChannel : TableEntry {
    List<Operation, &Operation::by_channel> operations;
  };

  /// The open operations of one slice's peers. If there are shards, the last page has all others.
  struct alignas(64) Page {
    OnChannel& use_channel(ChannelId channel) {
      if (last_used == nullptr || last_used->key.channel != channel) switch_to(channel);
      return *last_used;
    }
    void switch_to(ChannelId channel);

    AgeList pending;
    AgeList::iterator not_taken = pending.end();  ///< For `take_next_posted_by`.
    std::uint64_t open_count = 0;
    OnChannel* last_used = nullptr;                ///< The only one that may be empty.
    std::unique_ptr<Table<OnChannel>> by_channel;  ///< Made on first use.
  };

  /// Completions on their way to the ready queue.
  struct Turn {
    /// Shards count on from the node's. Operations of different shards are never compared.
    std::uint64_t opened = 0;
    Batch ready;
    std::vector<Job*> at_once;  ///< Those in `ready` that run on the engine's thread, in order.
    Batch inner;  ///< They only post, which does not enter the engine before its next turn.
    std::vector<Operation*> unstamped;
    std::vector<std::unique_ptr<UrgentPlace>> urgent;  ///< To be left after the push.
    Time last_ready_at{};
    bool is_calling_back = false;  ///< With the shards' lock for that.
    bool is_in_a_job_at_once = false;
  };

  [[nodiscard]] std::span<Page> pages() const { return {pages_.get(), page_count_}; }
  [[nodiscard]] bool is_on_the_common_page(const Operation& operation) const {
    return operation.page == page_count_ - 1;
  }
  /// Its page has no operation left that the first drain waits for.
  void note_page_drained();
  void close(Operation& operation);
  void queue(Operation& operation);
  static void run_jobs_at_once(Turn& turn, EngineHost& host);
  /// Of the pending drains.
  [[nodiscard]] std::size_t drains_before(std::uint64_t order) const;
  void note_unheard(const Operation& transfer, const Cause& cause);
  void note_failure(Operation& operation);
  // These are empty if nobody need hear of the operation's failure.
  [[nodiscard]] Untold untold_of(const Operation& operation) const;
  [[nodiscard]] Function<void()> keep_failure_of(const Operation& operation) const;
  CauseRef& error_of_drain_after(std::uint64_t order, bool is_in_a_view = false);

  Shards& shards_;
  const std::size_t page_count_ = shards_.slices() + (shards_.count() > 0 ? 1 : 0);
  const std::unique_ptr<Page[]> pages_ = std::make_unique<Page[]>(page_count_);
  PerShard<Turn> turn_{shards_};
  std::size_t undrained_pages_ = 0;  ///< While the shards are lent.
  List<Hold, &Hold::by_age> holds_;
  List<Hold, &Hold::by_age> holds_with_buffers_;
  List<Hold, &Hold::by_age> holds_beside_drains_;
  std::deque<Operation*> drains_;  ///< Oldest first.
  CauseRef holds_end_;

  std::map<ChannelId, std::uint32_t> to_revoke_on_close_;  ///< With a count of operations.
  const std::shared_ptr<UnheardFailures> unheard_ = std::make_shared<UnheardFailures>();
  std::uint64_t drains_completed_ = 0;
  bool is_reporting_ = true;

  CauseRef unreported_;  ///< For the next drain to be posted.
  CauseRef unreported_in_view_;
  std::uint64_t present_view_ = 0;
  std::shared_ptr<void> log_jobs_ = std::make_shared<char>();  ///< Each holds a reference.
  std::uint64_t dropped_log_jobs_ = 0;
  std::atomic<TransferObserver*> observer_{nullptr};
  GapObserver* gaps_ = nullptr;
  std::vector<std::shared_ptr<const OtherWaits>> other_waits_;
};

}  // namespace landfall::protocol

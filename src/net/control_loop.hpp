#pragma once

#include <functional>
#include <mutex>
#include "net/shard_loops.hpp"

#include "landfall/idle_wait.hpp"
#include "memory/pages.hpp"
#include "net/copiers.hpp"
#include "net/express_slots.hpp"
#include "net/giving_way.hpp"
#include "net/hand_offs.hpp"
#include "net/health_loop.hpp"
#include "net/leader_followers.hpp"
#include "net/mailbox.hpp"
#include "net/memory_shortage.hpp"
#include "net/moderator.hpp"
#include "net/movers.hpp"
#include "net/network.hpp"
#include "net/placement.hpp"
#include "os/elapsed_clock.hpp"
#include "protocol/engine.hpp"

namespace landfall::net {

/// Runs the Engine on real sockets, and is the way to reach it from other threads.
class ControlLoop final : public protocol::EngineHost {
 public:
  struct Setup {
    protocol::Config config;
    std::vector<os::Descriptor> listeners;
    std::vector<wire::Member> roster;
    Placement cores;
    std::function<std::string(const Snapshot&)> status_report;
    std::string congestion_control{};
    wire::Detours detours{};
    unsigned urgent_dscp = 0;
    bool is_host_packed = false;  ///< With so many ranks that their threads add up to its limit.
  };

  ControlLoop(Setup setup, ReadyQueue& queue);

  using ObserverAnswers = std::function<std::string(protocol::Engine&, wire::Question)>;
  /// Call it before `run`.
  void answer_observers_with(ObserverAnswers answers) { observer_answers_ = std::move(answers); }
  LinkMeter& link_meter() { return network_.link_meter(); }

  /// Only before `run`.
  void set_gap_observer(protocol::GapObserver& observer) {
    engine_.ledger().set_gap_observer(observer);
  }

  /// Serves until the engine has closed. Work posted after that runs on the posting thread.
  void run();

  // Any thread may call these.
  void await_threads() { usage_.await_members(); }
  /// Whether the caller is the control thread, its stand-in, a shard, or a worker inside a turn.
  [[nodiscard]] bool is_own_thread() const {
    return this_threads_loop_ == this || shard_loops_.is_own_thread();
  }
  /// If it throws, nothing was posted.
  void post(protocol::Operation& operation);
  /// With a `peer`, the action concerns no other, and may run in its shard.
  void post(protocol::Operation& operation, protocol::Operation::Action action,
            Rank peer = protocol::no_peer);
  void post(Function<void(protocol::Engine&)> command);
  void post(Command& command);
  /// Throws `std::system_error` if the readers cannot be started.
  void make_urgent(ChannelId channel);
  [[nodiscard]] bool is_urgent(ChannelId channel);
  // No urgent message overtakes these.
  void post_revocation(ChannelId channel, std::string reason);
  /// See `Inflow::epoch`.
  [[nodiscard]] std::uint32_t epoch_of(Rank rank) { return engine_.peers().epoch_of(rank); }
  void post_cancel(std::uint64_t id);
  /// For a close. It allocates nothing.
  void stop_overtaking();
  /// Like a receive, it may be left until something else wakes the loop.
  void post_for_next_turn(Function<void(protocol::Engine&)> command);
  /// It waits behind none of the program's posts.
  void post_notice(Command& command) {
    if (!mailbox_.post_notice(bind(command))) run_after_end();
  }
  void post_for_next_turn(Command& command) {
    post(bind(command), true);
    mailbox_.note_command();
  }
  /// For a callback inside a turn that will never go on, as after `exit`. Runs `work`, and then
  /// all that has been posted. In a shard, `work` may only read, and no posts are run.
  void run_in_last_turn(absl::FunctionRef<void(protocol::Engine&)> work) {
    work(engine_);
    if (!shard_loops_.is_own_thread()) mailbox_.run_all();
  }
  /// For such a callback too. Takes turns until the node has closed, if it can do so safely.
  void close_in_last_turn();
  /// For such a callback in a shard. Leaves the closing to the control thread, as far as that is
  /// safe. The caller is then
  /// none of the loop's own threads.
  void abandon_shard();
  [[nodiscard]] bool is_shards_thread() const { return shard_loops_.is_own_thread(); }
  /// Only for a callback that runs inside a turn.
  [[nodiscard]] bool has_session_with(Rank rank) { return engine_.peers().is_live(rank); }
  const std::shared_ptr<protocol::UnheardFailures>& unheard_failures() {
    return engine_.ledger().unheard();
  }
  /// A place for one idle worker to sleep and take turns. It may outlive the loop.
  std::unique_ptr<IdleWait> make_idle_wait();

  // EngineHost.
  protocol::Opened dial(const wire::Endpoint& endpoint) override {
    return health_.unless_reserved(network_.dial(endpoint));
  }
  protocol::Opened accept() override { return health_.unless_reserved(network_.accept()); }
  void set_accepting(bool accepting) override {
    network_.set_accepting(protocol::control_loop, accepting);
  }
  [[nodiscard]] std::uint32_t open_sockets() const override { return network_.open_sockets(); }
  [[nodiscard]] std::uint32_t peak_sockets() const override { return network_.peak_sockets(); }
  [[nodiscard]] ProgressUsage progress_usage() const override { return usage_.totals(); }
  void run_posted() override;
  [[nodiscard]] bool has_posts_for_the_node() const override { return mailbox_.has_posts(); }
  bool make_shards() override { return shard_loops_.start(); }
  void deliver(Batch batch) override;
  protocol::Time clock() override { return os::ElapsedClock::look_for_gaps(); }
  Clocks clocks() override { return {Clock::now(), clock()}; }
  void tell_bulk(Function<void(protocol::Bulk&)> command) override {
    movers_.submit(std::move(command));
  }
  void tell_health(Function<void(protocol::Health&)> command, bool is_urgent) override {
    health_.submit(std::move(command), is_urgent);
  }
  bool is_resident(std::span<const iovec> memory) override {
    // A fault that lasts may hold the address space, which the check needs.
    return !has_slow_fault_.load(std::memory_order_relaxed) && memory::is_resident(memory);
  }
  bool are_movers_crowded() override;
  void copy_aside(protocol::Operation& operation) override { copiers_.submit(operation); }
  void withdraw_copy(protocol::Operation& operation) override { copiers_.withdraw(operation); }
  void run_aside(Function<void()>&& work) override { movers_.threads().run(std::move(work)); }
  wire::Nonce random_nonce() override { return wire::random_nonce(); }
  std::string status_report(const Snapshot& snapshot) override { return status_report_(snapshot); }
  std::string answer_observer(wire::Question question) override {
    return observer_answers_(engine_, question);
  }

 private:
  struct Urgency;

  void post_routine(protocol::Operation& operation);
  void post_urgent(protocol::UrgentLane& lane, protocol::Operation& operation);
  void declare_urgent(protocol::UrgentLane& lane, ChannelId channel);
  /// Ends the pause of whoever serves that peer, and lets none begin for a moment.
  void hurry(Rank peer);
  void start_urgent_readers();
  void stop_urgent_readers();

  void serve();
  /// Returns true if another turn is due now.
  bool take_turn(std::span<const epoll_event> events);
  LeaderFollowers::Outcome take_turn_on_worker(int most_turns);
  bool should_hand_off(std::span<const epoll_event> events);
  bool may_hand_off();
  HandOffs::Result take_handed_turn();
  void give_way();
  void answer_memory_shortage();
  void cover_for_late_workers();
  /// Sets the timer, unless posts have come in and the loop must not block.
  bool fall_asleep();
  [[nodiscard]] bool should_serve() const { return !engine_.is_finished() && !is_relieved_; }
  void stand_in(protocol::Operation& held);
  void relieve_stand_in(protocol::Operation& held);
  bool send_express(protocol::Operation& send);
  template <typename Work>
  Job* job_for(Work work);
  template <typename Work>
  void post_notice(Work work);
  void post(Job* job, bool can_wait);
  void post_receive(protocol::Operation& receive, bool is_for_a_shard);
  /// No later send overtakes it.
  void post_command(Job* job);
  Job* bind(Command& command);
  [[nodiscard]] bool may_be_a_hop(const protocol::Operation& send) const;
  [[nodiscard]] bool may_wait_for_this_core(protocol::Time now) const;
  [[nodiscard]] bool may_need_most_of_a_core() const;
  void step_aside(protocol::Time now);
  [[nodiscard]] bool may_write_itself(const protocol::Operation& send) const;
  void gather(protocol::Duration last_sleep, std::size_t sockets);
  void add_movers_notice(Movers::EngineNotice notice, Rank peer);
  void wake();
  /// A post that `may_wait` is left to an outer call, once they nest deeply.
  void run_after_end(bool may_wait = false);

  static thread_local const ControlLoop* this_threads_loop_;
  /// Whether this thread has been woken for its turn, and has pushed nothing since.
  static inline thread_local bool has_just_woken_ = false;

  ReadyQueue& queue_;
  std::function<std::string(const Snapshot&)> status_report_;
  ObserverAnswers observer_answers_;
  protocol::SharedState shared_;
  Network network_;
  Poller& poller_ = network_.poller(protocol::control_loop);
  protocol::Engine engine_;
  SliceBoxes slice_boxes_{engine_.shards()};
  Mailbox mailbox_{poller_, engine_.shards().count() > 0 ? &slice_boxes_ : nullptr};
  Crowding crowding_;
  mutable ThreadUsage usage_;
  Movers movers_;
  Copiers copiers_;
  Watchdog watchdog_;
  HealthLoop health_;
  ShardLoops shard_loops_;
  ExpressSlots express_slots_;
  Moderator moderator_;
  std::size_t turns_ = 0;
  protocol::Time next_look_ = protocol::never;  ///< At the movers.
  protocol::Time held_confirms_at_{};
  std::uint32_t shortages_answered_ = memory_shortage::count();
  protocol::Time next_reserve_at_ = protocol::never;
  bool is_relieved_ = false;
  alignas(64) std::atomic<bool> has_slow_fault_{false};
  std::atomic<bool> is_grouping_{false};

  const std::vector<unsigned> first_cores_ = os::rank_cores();
  const std::size_t cores_ = first_cores_.size();
  const int nice_;
  const bool is_pinned_;
  std::shared_ptr<HandOffs> hand_offs_ =
      std::make_shared<HandOffs>(poller_, [this] { return take_handed_turn(); });
  std::once_flag group_made_;
  std::shared_ptr<LeaderFollowers> group_;   ///< Made for the first idle wait.
  LeaderFollowers* shared_turns_ = nullptr;  ///< The same, once a turn has heard of it.
  protocol::Time next_cover_{};
  GivingWay giving_way_;
  bool is_on_worker_ = false;
  std::atomic<bool> worker_has_returned_{false};  ///< From the copy that displaced it.

  std::mutex urgency_mutex_;
  std::unique_ptr<Urgency, void (*)(Urgency*)> urgency_{nullptr, nullptr};
  bool may_start_readers_ = true;

  std::recursive_mutex
      after_end_;  ///< A queue may run a callback inside `push`, and that may post.
  int nested_after_end_ = 0;
  bool has_late_posts_ = false;
  bool ended_ = false;
  Batch delivered_after_end_;
};

}  // namespace landfall::net

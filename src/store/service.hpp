#pragma once

#include <atomic>
#include <memory>

#include "landfall/channel.hpp"
#include "net/command.hpp"
#include "node/inner_posts.hpp"
#include "protocol/base/other_waits.hpp"
#include "store/machine.hpp"
#include "store/side_thread.hpp"

namespace landfall::store {

struct Services;

/// Runs a `Machine` on a real channel. Its steps run on the node's control thread, so they need no
/// worker. It outlasts its users, so that no rank is left waiting for a relay whose `Store` or
/// multicast is over. It ends with its channel, or when it has long been idle beside many others.
class Service final : public std::enable_shared_from_this<Service>,
                      public protocol::OtherWaits,
                      Host {
 public:
  /// The channel's service, which the first call starts. It goes on at least while a copy of the
  /// result exists. Throws `Exception` if it gets no thread.
  static std::shared_ptr<Service> of(const Channel& channel);

  Service(const Channel& channel, std::shared_ptr<Services> all,
          std::shared_ptr<SideThread> side_thread);

  // Any thread may call these.

  /// Runs `step` on the machine. It takes effect in order with the calling thread's other posts.
  void post(auto step, bool can_wait = false) {
    detail::run_inner(channel_, step_for(std::move(step)).release()->arrival, can_wait);
  }
  /// Posts a step that starts a get of one block of another rank, and gives it the id of an `Ask`
  /// that this thread sends. So the control thread sleeps until the answer comes.
  void ask_and_post(BlockName block, std::int32_t priority, auto step) {
    if (!machine_.peers().may_ask_at_once()) return post(std::move(step));
    // The get may complete, and its callback destroy the store, before the send returns.
    const auto self = shared_from_this();
    const Ask ask{machine_.peers().next_id(), block.key, priority};
    post([ask, step = std::move(step)](Machine& machine) mutable { step(machine, ask.id); },
         /*can_wait=*/true);
    // The get is accepted by now, so nothing may be thrown.
    net::abort_on_exception([&] { machine_.gets().send_first_ask(block.owner, ask); });
  }
  std::shared_ptr<const void> on_release(Function<void()> step,
                                         const std::atomic<bool>* is_urgent) override;
  std::uint64_t next_number() override;
  [[nodiscard]] const Channel& channel() const { return channel_; }

  /// For a step. Hands `callback` to the ready queue, together with the step's others.
  /// `failure` is what it reports, if anything.
  void deliver(Function<void()> callback, const Error& failure);
  /// The same for one that reports no failure.
  void deliver(Job& job);

  std::atomic<bool> has_store = false;

 private:
  /// One allocation takes a step to the control thread, and then through `steps_`.
  template <typename Work>
  struct Step final : Job {
    struct Arrival final : net::Command {
      explicit Arrival(Step& own_step) : step(own_step) {}
      void apply(protocol::Engine& /*engine*/) override { step.service->take(step); }
      Step& step;
    };

    Step(std::shared_ptr<Service> own_service, Work own_work)
        : service(std::move(own_service)), work(std::move(own_work)) {}
    void run() noexcept override {
      const std::unique_ptr<Step> self(this);
      work(service->machine_);
    }

    std::shared_ptr<Service> service;  ///< What `work` has captured must go before it can.
    Work work;
    Arrival arrival{*this};
  };

  template <typename Work>
  std::unique_ptr<Step<Work>> step_for(Work work) {
    return std::make_unique<Step<Work>>(shared_from_this(), std::move(work));
  }
  void take(Job& step);
  void push_callbacks();

  void send(Rank rank, Tag tag, std::span<const ConstBuffer> pieces, Precedence precedence,
            Callback done) override;
  OperationId receive(Rank rank, Tag tag, MutableBuffer buffer, Precedence precedence,
                      Callback done) override;
  OperationId guard(Rank rank, Tag tag, Callback ended) override;
  [[nodiscard]] bool has_session_with(Rank rank) const override;
  void cancel(OperationId operation) override { channel_.cancel(operation); }
  void abandon(OperationId receive) override;
  void hurry(OperationId receive, std::int32_t priority) override;
  void revoke(std::string_view reason) override { channel_.revoke(reason); }
  void checksum(std::span<const std::byte> bytes, bool is_programs,
                Function<void(std::optional<std::uint32_t>)> done) override;
  void if_paged_out(std::span<const std::byte> bytes, Function<void()>&& step) override;
  [[nodiscard]] Clock::time_point now() const override { return Clock::now(); }
  void defer(Function<void()> step) override;
  void after(Clock::duration delay, Function<void()> step) override;
  void warn(std::string text) override;
  [[nodiscard]] Clock::duration warn_after() const override;

  [[nodiscard]] std::vector<PendingOperation> oldest(std::size_t most) const override;
  void add_awaited(std::set<Rank>& ranks, std::size_t most) const override;
  [[nodiscard]] std::optional<std::chrono::milliseconds> quiet_for() const override;

  void subscribe();
  void handle_unsubscribed(const Error& error);
  void handle_end(const Error& error);
  static std::vector<std::shared_ptr<Service>> next_to_visit(Services& all);
  void retire_if_unused();
  bool leave_if_unused();
  Callback as_step(Callback callback);

  Channel channel_;
  std::shared_ptr<Services> all_;
  std::shared_ptr<SideThread> side_thread_;
  std::atomic<std::size_t> users_ = 0;
  std::atomic<bool> was_used_ = true;  ///< Since its last visit.
  std::uint64_t subscription_ = 0;     ///< Its id, which the node writes as it is posted.
  /// Keeps a step from starting inside another, as a post on a closed node would make it.
  std::shared_ptr<ReadyQueue> steps_;
  Batch callbacks_;
  Clock::time_point pushed_at_{};
  std::atomic<std::uint32_t> checksums_due_ = 0;
  std::atomic<bool> has_ended_ = false;
  Machine machine_;
};

}  // namespace landfall::store

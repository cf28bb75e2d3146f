#pragma once

#include <atomic>
#include <memory>

#include "landfall/channel.hpp"
#include "protocol/base/other_waits.hpp"
#include "store/machine.hpp"
#include "store/side_thread.hpp"

namespace landfall::store {

/// Runs a `Machine` on a real channel. Its steps run on the node's control thread, so they need no
/// worker. It answers other ranks from its first use until the channel ends, so that none is left
/// waiting for a relay whose `Store` or multicast is over.
class Service final : public std::enable_shared_from_this<Service>,
                      public protocol::OtherWaits,
                      Host {
 public:
  /// The channel's service, which the first call starts. Throws `Exception` if it gets no thread.
  static std::shared_ptr<Service> of(const Channel& channel);

  Service(const Channel& channel, std::shared_ptr<SideThread> side_thread);

  // Any thread may call these.

  /// Runs `step` on the machine. It takes effect in order with the calling thread's other posts.
  void post(Function<void(Machine&)> step, bool can_wait = false);
  /// Posts a step that starts a get of one block of another rank, and gives it the id of an `Ask`
  /// that this thread sends. So the control thread sleeps until the answer comes.
  void ask_and_post(BlockName block, std::int32_t priority,
                    Function<void(Machine&, std::uint64_t ask)> step);
  std::shared_ptr<const void> on_release(Function<void()> step,
                                         const std::atomic<bool>* is_urgent) override;
  /// For versions and gets. It never repeats in this process.
  std::uint64_t next_number() { return ++last_number_; }
  [[nodiscard]] const Channel& channel() const { return channel_; }

  /// For a step. Hands `callback` to the ready queue, together with the step's others.
  /// `failure` is what it reports, if anything.
  void deliver(Function<void()> callback, const Error& failure);

  std::atomic<bool> has_store = false;

 private:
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
  void handle_end(const Error& error);
  Callback as_step(Callback callback);

  Channel channel_;
  std::shared_ptr<SideThread> side_thread_;
  /// Keeps a step from starting inside another, as a post on a closed node would make it.
  std::shared_ptr<ReadyQueue> steps_;
  Batch callbacks_;
  std::atomic<std::uint64_t> last_number_ = 0;
  std::atomic<std::uint32_t> checksums_due_ = 0;
  std::atomic<bool> has_ended_ = false;
  Machine machine_;
};

}  // namespace landfall::store

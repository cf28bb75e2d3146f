#pragma once

#include <vector>

#include "protocol/base/host.hpp"
#include "protocol/base/operation.hpp"

namespace landfall::protocol {

/// Every operation enters and leaves through here, which is why each completes exactly once.
class Ledger {
 public:
  using AgeList = List<Operation, &Operation::by_age>;

  explicit Ledger(const Engine& engine) : engine_(engine) {}

  void open(Operation& operation);
  [[nodiscard]] Operation* find(std::uint64_t id) const { return Operation::find(id, engine_); }
  void complete(Operation& operation);
  /// Queues a callback that belongs to no operation, in order with those that do.
  void add_job(Function<void()> function) { ready_.push(Job::from(std::move(function))); }
  /// Gives `now` as their `ready_at` to the completions that have none yet.
  void stamp(Time now);
  void deliver(EngineHost& host);

  /// The application's sends, receives and drains, oldest first.
  [[nodiscard]] const AgeList& pending() const { return pending_; }
  /// All open operations on the channel, oldest first, among some on others.
  auto& near(ChannelId channel) { return by_channel_.near(channel); }
  [[nodiscard]] std::uint64_t open_count() const { return open_count_; }
  [[nodiscard]] std::vector<ChannelId> channels_to_revoke_on_close() const;

 private:
  void queue(Operation& operation);
  void complete_drains();

  const Engine& engine_;
  AgeList pending_;
  ChannelIndex<Operation, &Operation::by_channel> by_channel_;
  std::uint64_t opened_ = 0;
  std::uint64_t open_count_ = 0;
  CauseRef unreported_;  ///< The first failure that had no callback to tell.
  Batch ready_;
  std::vector<Operation*> unstamped_;
};

}  // namespace landfall::protocol

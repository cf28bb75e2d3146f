#include "protocol/base/ledger.hpp"

#include <fmt/format.h>

#include <cassert>

namespace landfall::protocol {

using Kind = Operation::Kind;

void Ledger::open(Operation& operation) {
  operation.set_claimant(&engine_);
  operation.order = ++opened_;
  ++open_count_;
  by_channel_.near(operation.channel).push_back(operation);
  if (operation.unannounced || operation.kind == Kind::standing ||
      operation.kind == Kind::readmit) {
    return;
  }
  pending_.push_back(operation);
  if (operation.kind == Kind::drain) complete_drains();
}

void Ledger::complete(Operation& operation) {
  if (operation.failure && !operation.callback && operation.by_age.is_linked() && !unreported_) {
    unreported_ =
        make_cause(operation.failure->code,
                   fmt::format("{} failed: {}", operation.describe(), operation.failure->text));
  }
  queue(operation);
  complete_drains();
}

void Ledger::queue(Operation& operation) {
  assert(operation.stage != Operation::Stage::completed && !operation.with_movers);
  operation.stage = Operation::Stage::completed;
  if (operation.failure && operation.delivery == Delivery::delivered) {
    operation.delivery = Delivery::not_delivered;
  }
  operation.set_claimant(nullptr);
  --open_count_;
  operation.by_age.unlink();
  operation.by_channel.unlink();
  operation.by_peer.unlink();
  operation.by_tag.unlink();
  operation.action = operation.on_completion;
  ready_.push(&operation);
  unstamped_.push_back(&operation);
}

void Ledger::complete_drains() {
  while (!pending_.empty() && pending_.front().kind == Kind::drain) {
    pending_.front().failure = std::exchange(unreported_, nullptr);
    queue(pending_.front());
  }
}

std::vector<ChannelId> Ledger::channels_to_revoke_on_close() const {
  std::vector<ChannelId> channels;
  for (const Operation& operation : pending_) {
    if (operation.revoke_on_close) channels.push_back(operation.channel);
  }
  return channels;
}

void Ledger::stamp(Time now) {
  for (Operation* operation : unstamped_) operation->ready_at = now;
  unstamped_.clear();
}

void Ledger::deliver(EngineHost& host) {
  if (ready_.empty()) return;
  if (!unstamped_.empty()) stamp(host.clock());
  host.deliver(std::move(ready_));
}

}  // namespace landfall::protocol

#include "protocol/messaging/standing.hpp"

#include <atomic>

#include "protocol/engine.hpp"

namespace landfall::protocol {
namespace {

using Stage = Operation::Stage;

/// Offers that a handler may hold when the early budget is full, so that it always gets some.
constexpr std::uint32_t offers_outside_budget = 16;

Standing& standing_of(const Operation& operation) {
  return *static_cast<Standing*>(operation.account.get());
}

Key key_of(const Standing& standing) { return {standing.tags.first, standing.operation->channel}; }

void begin_job(Standing& standing) { ++std::atomic_ref(standing.unfinished_jobs); }

/// The callback may free what the handler uses, so it waits for calls that other workers are in.
void finish_job(Standing& standing) {
  if (--std::atomic_ref(standing.unfinished_jobs) == 0) Operation::call_back(*standing.ended);
}

/// The handler may release the message at once, but `ended` keeps the account until this job is
/// over.
void hand_over(Operation& message) {
  if (message.failure) return message.recycle();
  Standing& standing = standing_of(message);
  standing.on_message(message);
  finish_job(standing);
}

}  // namespace

void StandingReceives::post(Operation& operation) {
  Standing& standing = standing_of(operation);
  standing.operation = standing.ended = &operation;
  operation.on_completion = [](Operation& ended) { finish_job(standing_of(ended)); };
  all_.push_back(operation);
  const auto overlaps = [&](const Standing* other) {
    return other->operation->channel == operation.channel &&
           other->tags.first <= standing.tags.last && standing.tags.first <= other->tags.last;
  };
  if (const CauseRef obstacle = engine_.messaging().obstacle_to(operation))
    return end(operation, obstacle);
  if (standing.on_message ? subscriptions_.contains(key_of(standing))
                          : std::ranges::any_of(offer_handlers_, overlaps)) {
    return end(operation, make_cause(ErrorCode::invalid_argument, "the tag already has a handler"));
  }

  if (standing.on_message) {
    subscriptions_[key_of(standing)] = &standing;
  } else {
    offer_handlers_.push_back(&standing);
  }
  standing.turned_away = true;
  feed(standing);
}

void StandingReceives::end(Operation& operation, const CauseRef& cause) {
  Standing& standing = standing_of(operation);
  operation.stage = Stage::decided;
  operation.failure = cause;
  operation.by_peer.unlink();
  std::erase(offer_handlers_, &standing);
  const auto found = subscriptions_.find(key_of(standing));
  if (found != subscriptions_.end() && found->second == &standing) {
    subscriptions_.erase(found);
    // An offer handler may cover the tag that is now free.
    for (Standing* handler : offer_handlers_) has_new_room_ = handler->turned_away = true;
  }
  complete_if_ended(standing);
}

void StandingReceives::end_all(std::optional<ChannelId> channel, const CauseRef& cause) {
  for (auto next = all_.begin(); next != all_.end();) {
    Operation& operation = *next++;
    if (operation.channel == channel.value_or(operation.channel)) end(operation, cause);
  }
}

/// `ended` is queued after the handler's last message.
void StandingReceives::complete_if_ended(Standing& standing) {
  if (standing.arriving > 0 || standing.operation == nullptr) return;
  if (standing.operation->stage != Stage::decided) return;
  engine_.ledger().complete(*std::exchange(standing.operation, nullptr));
}

Standing* StandingReceives::find(const Key& key) {
  const auto found = subscriptions_.find(Key{key.tag, key.channel});
  if (found != subscriptions_.end()) return found->second;
  for (Standing* handler : offer_handlers_) {
    if (handler->operation->channel == key.channel && handler->tags.first <= key.tag &&
        key.tag <= handler->tags.last) {
      return handler;
    }
  }
  return nullptr;
}

std::uint64_t StandingReceives::room_for(const Envelope& envelope, bool is_next_in_line) {
  Standing* const standing = all_.empty() ? nullptr : find(envelope.key);
  if (standing == nullptr) return 0;
  std::uint64_t room = 0;
  if (!is_next_in_line) {
    room = 0;
  } else if (standing->on_offer) {
    const Inflow& from = engine_.peer(envelope.key.peer).in;
    const bool in_budget = engine_.inbox().budget().admits(from, EarlyBudget::charge_for(envelope));
    room = offers_outside_budget - (in_budget ? 0 : standing->held_messages);
  } else if (envelope.size > standing->limits.bytes) {
    room = 1;  // It is taken in order to fail it.
  } else {
    const std::uint64_t free_bytes = standing->limits.bytes - standing->held_bytes;
    room = standing->limits.messages - standing->held_messages;
    if (envelope.size > 0) room = std::min(room, free_bytes / envelope.size);
  }
  standing->turned_away = standing->turned_away || room == 0;
  return room;
}

void StandingReceives::take(const Envelope& envelope, std::unique_ptr<std::byte[]> payload) {
  Standing& standing = *find(envelope.key);
  Operation& receive = *Operation::allocate_beyond_limit(Operation::Kind::receive);
  receive.unannounced = true;
  receive.channel = envelope.key.channel;
  receive.tag = envelope.key.tag;
  receive.account = standing.operation->account;
  receive.storage = std::move(payload);
  engine_.ledger().open(receive);
  if (standing.on_message) {
    take_message(standing, receive, envelope);
  } else {
    take_offer(standing, receive, envelope);
  }
}

void StandingReceives::take_message(Standing& standing, Operation& receive,
                                    const Envelope& envelope) {
  receive.on_completion = &hand_over;
  receive.capacity = standing.limits.bytes;
  ++standing.arriving;
  if (envelope.size <= standing.limits.bytes) {
    if (!envelope.eager)
      receive.storage = std::make_unique_for_overwrite<std::byte[]>(envelope.size);
    receive.pieces.emplace_back(receive.storage.get(), envelope.size);
    standing.held_bytes += envelope.size;
    ++standing.held_messages;
  }
  engine_.inbox().match(receive, envelope);
  engine_.inbox().fill(receive, {});
}

void StandingReceives::take_offer(Standing& standing, Operation& receive,
                                  const Envelope& envelope) {
  Inflow& from = engine_.peer(envelope.key.peer).in;
  EarlyBudget& budget = engine_.inbox().budget();
  const std::uint64_t charge = EarlyBudget::charge_for(envelope);
  if (budget.admits(from, charge)) {
    budget.charge(from, receive.early_charge = charge);
  } else {
    ++standing.held_messages;
  }
  engine_.inbox().match(receive, envelope);
  receive.stage = Stage::offered;
  begin_job(standing);
  engine_.ledger().add_job([&standing, id = receive.id, envelope] {
    standing.on_offer(id, envelope);
    finish_job(standing);
  });
}

void StandingReceives::complete(Operation& receive) {
  Standing& standing = standing_of(receive);
  engine_.ledger().complete(receive);
  if (standing.on_offer) {
    engine_.inbox().budget().refund(engine_.peer(receive.peer()).in, receive.early_charge);
    if (receive.early_charge == 0) --standing.held_messages;
    has_new_room_ = has_new_room_ || (standing.turned_away && standing.held_messages == 0);
    return;
  }
  if (!receive.failure) begin_job(standing);
  if (receive.failure && !receive.pieces.empty()) {
    standing.held_bytes -= receive.size;
    --standing.held_messages;
    has_new_room_ = true;
  }
  --standing.arriving;
  complete_if_ended(standing);
}

void StandingReceives::release(Operation& message) {
  const std::shared_ptr<void> account = std::move(message.account);
  Standing& standing = *static_cast<Standing*>(account.get());
  standing.held_bytes -= message.size;
  --standing.held_messages;
  message.recycle();
  has_new_room_ = has_new_room_ || standing.turned_away;
}

/// Gives it the early arrivals that it has room for, then tells refused senders to try again.
void StandingReceives::feed(Standing& standing) {
  if (standing.held_messages >=
      (standing.on_offer ? offers_outside_budget : standing.limits.messages))
    return;
  if (!std::exchange(standing.turned_away, false)) return;
  Inbox& inbox = engine_.inbox();
  if (standing.on_offer) {
    inbox.feed_standing(standing.operation->channel, standing.tags);
    inbox.tell_refused({.type = wire::FrameType::probe_again});
    return;
  }
  inbox.feed_standing(key_of(standing));
  if (!standing.turned_away) inbox.ask_refused(Sources::any(), key_of(standing));
}

void StandingReceives::use_new_room(bool is_tick) {
  if (!std::exchange(has_new_room_, false) && !is_tick) return;
  for (const Operation& operation : all_) feed(standing_of(operation));
}

void StandingReceives::accept(std::uint64_t offer_id, Operation& receive) {
  engine_.ledger().open(receive);
  Operation* const offer = engine_.ledger().find(offer_id);
  if (offer == nullptr || offer->stage != Stage::offered) {
    const CauseRef obstacle = engine_.messaging().obstacle_to(receive);
    engine_.messaging().set_failure(
        receive,
        obstacle ? obstacle : make_cause(ErrorCode::peer_lost, "the offer ended with its session"));
    return engine_.ledger().complete(receive);
  }
  engine_.inbox().replace(*offer, receive);
}

void StandingReceives::reject(std::uint64_t offer_id) {
  Operation* const offer = engine_.ledger().find(offer_id);
  if (offer != nullptr && offer->stage == Stage::offered) engine_.inbox().reject(*offer);
}

}  // namespace landfall::protocol

#include "protocol/messaging/standing.hpp"

#include <fmt/format.h>

#include <atomic>

#include "protocol/base/allocation.hpp"
#include "protocol/messaging/inbox.hpp"

namespace landfall::protocol {
namespace {

using Stage = Operation::Stage;

/// Offers that a handler may hold when the early budget is full, so that it always gets some.
constexpr std::uint32_t offers_outside_budget = 16;
/// Messages too large for a subscription, that it may keep in line behind an unfinished one.
constexpr std::uint32_t max_oversized = 16;
/// A subscription that empties sooner is too small to keep the workers busy through a merge.
constexpr Duration a_while = 5ms;

Standing& standing_of(const Operation& operation) {
  return *static_cast<Standing*>(operation.account.get());
}

Key key_of(const Standing& standing) { return {standing.tags.first, standing.operation->channel}; }

bool is_full(const Standing& standing) {
  return standing.held_messages >=
         (standing.takes_offers ? offers_outside_budget : standing.limits.messages);
}

void begin_job(Standing& standing) { ++std::atomic_ref(standing.unfinished_jobs); }

/// The callback may free what the handler uses, so it waits for calls that other workers are in.
void finish_job(Standing& standing) {
  detail::hand_over_at(&standing);
  if (--std::atomic_ref(standing.unfinished_jobs) > 0) return;
  detail::take_over_at(&standing);
  // The engine may be the last to hold `standing`, and must not run the program's destructors.
  standing.on_message = nullptr;
  standing.on_offer = nullptr;
  standing.call_back(*standing.ended);
}

/// The handler may release the message at once, but `ended` keeps the account until this job is
/// over.
void hand_over(Operation& message) {
  Standing& standing = standing_of(message);
  standing.on_message(message);
  finish_job(standing);
}

}  // namespace

void StandingReceives::post(Operation& operation) {
  Standing& standing = standing_of(operation);
  standing.operation = standing.ended = &operation;
  standing.takes_offers = standing.on_offer != nullptr;
  standing.is_ranged = standing.takes_offers || standing.tags.first != standing.tags.last;
  standing.call_back = std::exchange(operation.on_completion,
                                     [](Operation& ended) { finish_job(standing_of(ended)); });
  all_.push_back(operation);
  if (const CauseRef obstacle = failures_.obstacle_on(operation.channel)) {
    return end(operation, obstacle);
  }
  if (!standing.is_ranged ? subscriptions_.find(key_of(standing)) != nullptr
                          : ranged_in(operation.channel, standing.tags) != nullptr) {
    const CauseRef cause = make_cause(ErrorCode::invalid_argument, "the tag already has a handler");
    // A drain hears of no other ending of a handler, since each one ends some time.
    if (!operation.callback) {
      context_.ledger.note_refusal(
          make_cause(cause->code, operation.describe() + " failed: " + cause->text));
    }
    return end(operation, cause);
  }

  if (!standing.is_ranged) {
    subscriptions_.find_or_add(key_of(standing)).standing = &standing;
  } else {
    ranged_[{operation.channel, standing.tags.last}] = &standing;
  }
  standing.next_tag = standing.tags.first;
  standing.found_nothing = true;
  standing.reservation.note_unseen_probes();
  wake(standing);
}

void StandingReceives::end(Operation& operation, const CauseRef& cause) {
  if (operation.stage == Stage::decided) return;
  Standing& standing = standing_of(operation);
  operation.stage = Stage::decided;
  standing.has_ended = true;
  operation.failure = cause;
  operation.by_peer.unlink();
  standing.turned_away.unlink();
  standing.to_feed.unlink();
  standing.want.reset();
  Standing* const handler = ranged_in(operation.channel, standing.tags);
  if (handler == &standing) ranged_.erase({operation.channel, standing.tags.last});
  Subscription* const subscription = subscriptions_.find(key_of(standing));
  if (subscription != nullptr && subscription->standing == &standing) {
    subscriptions_.erase(*subscription);
    // A range may cover the tag that is now free.
    if (handler != nullptr) {
      handler->reservation.note_unseen_probes();
      turn_away(*handler);
      wake(*handler);
    }
  }
  complete_if_ended(standing);
}

bool StandingReceives::end_one(const CauseRef& cause) {
  if (all_.empty()) return false;
  end(all_.front(), cause);
  return true;
}

/// `ended` is queued after the handler's last message.
void StandingReceives::complete_if_ended(Standing& standing) {
  if (!standing.has_ended || standing.arriving > 0 || standing.operation == nullptr) return;
  // `end` is over, so nothing else looks at the operation.
  context_.shards.by_node([this, &ended = *std::exchange(standing.operation, nullptr)] {
    context_.ledger.complete(ended);
  });
}

Standing* StandingReceives::ranged_in(ChannelId channel, TagRange tags) {
  const auto found = ranged_.lower_bound({channel, tags.first});
  if (found == ranged_.end() || found->first.first != channel) return nullptr;
  return found->second->tags.first <= tags.last ? found->second : nullptr;
}

Standing* StandingReceives::find(const Key& key) {
  const Subscription* const found = subscriptions_.find({key.tag, key.channel});
  return found != nullptr ? found->standing : ranged_in(key.channel, {key.tag, key.tag});
}

std::uint64_t StandingReceives::room_in(const Standing& standing, const Envelope& envelope) {
  if (standing.takes_offers) {
    const Inflow& from = context_.peer(envelope.key.peer).in;
    const bool in_budget = inbox_.budget().admits(from, EarlyBudget::charge_for_offer(envelope));
    return offers_outside_budget - (in_budget ? 0 : standing.held_messages);
  }
  // It is taken in order to fail it.
  if (envelope.size > standing.limits.bytes) return standing.oversized < max_oversized ? 1 : 0;
  const std::uint64_t room = standing.limits.messages - standing.held_messages;
  const std::uint64_t free_bytes = standing.limits.bytes - standing.held_bytes;
  return envelope.size == 0 ? room : std::min(room, free_bytes / envelope.size);
}

std::uint64_t StandingReceives::room_for(const Envelope& envelope, bool is_probe) {
  Standing* const standing = all_.empty() ? nullptr : find(envelope.key);
  if (standing == nullptr) return 0;
  if (posts_.run < posts_.seen) {
    if (is_probe) standing->reservation.note_probe_turned_away(envelope.key);
    await_posts(*standing);
    return 0;
  }
  Reservation& reservation = standing->reservation;
  Matcher& matcher = inbox_.matcher();
  if (reservation.holder() == envelope.key) {
    const SourceBucket* const own = matcher.find(envelope.key);
    // Its earlier messages are in line, and it may not pass those.
    if (own != nullptr && !own->early.empty()) {
      reservation.give_up();
      wake(*standing);
    }
  }
  const bool is_next = reservation.holder() ? reservation.holder() == envelope.key
                                            : matcher.first_arrival_on(envelope.key) == nullptr &&
                                                  !(standing->is_ranged && standing->saves_room);
  const std::uint64_t room = is_next ? room_in(*standing, envelope) : 0;
  if (!is_probe) reservation.note_message(envelope.key);
  if (room == 0 && is_probe) reservation.note_probe_turned_away(envelope.key);
  if (room == 0 && is_next) note_no_room(*standing);
  if (room == 0) turn_away(*standing);
  return room;
}

bool StandingReceives::has_spare_room_for(const Envelope& envelope) {
  const Standing* const standing = all_.empty() ? nullptr : find(envelope.key);
  return standing != nullptr && !standing->takes_offers && posts_.run >= posts_.seen &&
         !standing->reservation.holder() && !standing->turned_away.is_linked() &&
         !standing->saves_room && inbox_.matcher().first_arrival_on(envelope.key) == nullptr &&
         room_in(*standing, envelope) > 0;
}

Operation& StandingReceives::make_receive(const Standing& standing, const Envelope& envelope,
                                          std::unique_ptr<std::byte[]> payload,
                                          std::unique_ptr<Head> head) {
  Operation& receive = *Operation::allocate_beyond_limit(Operation::Kind::receive);
  receive.unannounced = true;
  receive.is_inner = standing.operation->is_inner;
  receive.at_once = standing.at_once;
  receive.channel = envelope.key.channel;
  receive.tag = envelope.key.tag;
  receive.sources = envelope.key.peer;
  receive.epoch = context_.peer(envelope.key.peer).in.epoch;
  receive.account = standing.operation->account;
  receive.storage = std::move(payload);
  receive.head = std::move(head);
  context_.ledger.open(receive);
  return receive;
}

void StandingReceives::take(const Envelope& envelope, std::unique_ptr<std::byte[]> payload,
                            std::unique_ptr<Head> head, Shards::Guard& guard) {
  Standing& standing = *find(envelope.key);
  if (standing.reservation.holder()) wake(standing);
  standing.reservation.note_taken();
  if (standing.takes_offers)
    return take_offer(
        standing, make_receive(standing, envelope, std::move(payload), std::move(head)), envelope);

  ++std::atomic_ref(standing.arriving);
  const bool fits = envelope.size <= standing.limits.bytes;
  if (fits && !envelope.is_record()) payload = try_to_allocate(envelope.size);
  const bool has_memory = envelope.is_record() || payload;
  if (fits && has_memory) {
    standing.held_bytes += envelope.size;
    ++standing.held_messages;
  } else {
    payload.reset();
    ++standing.oversized;
  }
  guard.release();

  Operation& receive = make_receive(standing, envelope, std::move(payload), std::move(head));
  receive.on_completion = &hand_over;
  receive.capacity = standing.limits.bytes;
  if (fits && has_memory) receive.pieces.emplace_back(receive.storage.get(), envelope.size);
  inbox_.deliveries().match(receive, envelope);
  if (!fits || has_memory) return inbox_.deliveries().fill(receive, {});
  receive.head.reset();
  failures_.set_failure(receive, make_cause(ErrorCode::no_room));
  inbox_.deliveries().handle_filled(receive);
}

void StandingReceives::take_offer(Standing& standing, Operation& receive,
                                  const Envelope& envelope) {
  Inflow& from = context_.peer(envelope.key.peer).in;
  EarlyBudget& budget = inbox_.budget();
  const std::uint64_t charge = EarlyBudget::charge_for_offer(envelope);
  if (budget.admits(from, charge)) {
    budget.charge(from, receive.early_charge = charge);
  } else {
    if (!envelope.eager) receive.head.reset();
    ++standing.held_messages;
  }
  inbox_.deliveries().match(receive, envelope);
  if (envelope.refusal != ErrorCode::ok) return inbox_.deliveries().fill(receive, {});
  receive.stage = Stage::offered;
  begin_job(standing);
  const auto offer = [&standing, id = receive.id, envelope] {
    standing.on_offer(id, envelope);
    finish_job(standing);
  };
  standing.at_once ? context_.ledger.add_job_at_once(offer) : context_.ledger.add_job(offer);
}

void StandingReceives::complete(Operation& receive) {
  Standing& standing = standing_of(receive);
  const Shards::Guard guard(context_.shards,
                            standing.takes_offers || standing.has_ended || receive.failure);
  if (standing.takes_offers) {
    inbox_.budget().refund(context_.peer(receive.peer()).in, receive.early_charge);
    if (receive.early_charge == 0) --standing.held_messages;
    handle_room(standing);
    return context_.ledger.discard(receive);
  }
  if (receive.failure) {
    if (receive.pieces.empty()) {
      --standing.oversized;
    } else {
      standing.held_bytes -= receive.size;
      --standing.held_messages;
    }
    handle_room(standing);
    // No worker need see it, and a busy one would let such messages pile up.
    context_.ledger.discard(receive);
  } else {
    begin_job(standing);
    context_.ledger.complete(receive);
  }
  --std::atomic_ref(standing.arriving);
  complete_if_ended(standing);
}

void StandingReceives::release(Operation& message) {
  const std::shared_ptr<void> account = std::move(message.account);
  Standing& standing = *static_cast<Standing*>(account.get());
  const std::uint64_t size = message.size;
  message.recycle();
  const Shards::Guard guard(context_.shards);
  standing.held_bytes -= size;
  --standing.held_messages;
  standing.stalled_since = never;
  standing.has_warned = false;
  if (standing.filled_at != never && standing.held_bytes <= standing.limits.bytes / 2 &&
      standing.held_messages <= standing.limits.messages / 2 &&
      context_.wall_time() - std::exchange(standing.filled_at, never) >= a_while)
    has_news_of_room_ = true;
  handle_room(standing);
}

/// Waking a ranged one has refused senders probe all their tags, so it waits for the messages that
/// will soon be released too.
void StandingReceives::handle_room(Standing& standing) {
  if (standing.is_ranged && !standing.saves_room && standing.held_messages > standing.fewest_held)
    return;
  standing.fewest_held = std::min(standing.fewest_held, standing.held_messages);
  if (standing.turned_away.is_linked()) wake(standing);
}

void StandingReceives::note_no_room(Standing& standing) {
  if (standing.takes_offers || standing.held_messages == 0) return;
  standing.filled_at = std::min(standing.filled_at, context_.wall_time());
  standing.stalled_since = std::min(standing.stalled_since, context_.wall_time());
}

void StandingReceives::warn_if_stalled(Standing& standing) {
  if (standing.stalled_since == never || standing.has_warned) return;
  const Duration lasted = context_.wall_time() - standing.stalled_since;
  if (lasted < context_.config.warn_after) return;
  standing.has_warned = true;
  context_.reporter.log(
      LogLevel::warning,
      fmt::format(
          "the subscription to tags {} to {} on channel {} has had no room for {:.1f} s. It "
          "holds {} messages of {} bytes in all, and its limits are {} and {}. Senders wait "
          "until the program destroys some of those messages, or posts their receives",
          standing.tags.first, standing.tags.last, standing.operation->channel,
          std::chrono::duration<double>(lasted).count(), standing.held_messages,
          standing.held_bytes, standing.limits.messages, standing.limits.bytes));
}

void StandingReceives::handle_arrival_gone(const Key& key) {
  Standing* const standing = all_.empty() ? nullptr : find(key);
  if (standing != nullptr && !standing->takes_offers && standing->turned_away.is_linked())
    wake(*standing);
}

void StandingReceives::ask_again_for(const Key& tag) {
  Standing* const standing = find(tag);
  if (standing == nullptr) return;
  standing->reservation.note_unseen_probes();
  turn_away(*standing);
  wake(*standing);
}

void StandingReceives::turn_away(Standing& standing) {
  standing.found_nothing = false;
  if (!standing.turned_away.is_linked()) turned_away_.push_back(standing);
}

void StandingReceives::await_posts(Standing& standing) {
  turn_away(standing);
  assert(!context_.shards.are_lent());
  if (!standing.to_feed.is_linked()) awaiting_posts_.push_back(standing);
}

void StandingReceives::wake(Standing& standing) {
  if (!standing.to_feed.is_linked()) to_feed_.push_back(standing);
  start_feeding();
}

void StandingReceives::take_turn(bool is_tick) {
  if (!is_tick && awaiting_posts_.empty()) return;
  to_feed_.splice(to_feed_.end(), awaiting_posts_);
  if (is_tick) to_retry_.splice(to_retry_.end(), turned_away_);
  if (!to_feed_.empty() || !to_retry_.empty()) start_feeding();
}

void StandingReceives::start_feeding() {
  if (std::exchange(is_feeding_, true)) return;
  backlog_.defer([this] {
    if (!to_retry_.empty()) retry(to_retry_.front());
    if (!to_feed_.empty()) {
      Standing& standing = to_feed_.front();
      to_feed_.pop_front();
      if (feed(standing)) wake(standing);
    }
    return is_feeding_ = !to_feed_.empty() || !to_retry_.empty();
  });
}

void StandingReceives::retry(Standing& standing) {
  standing.turned_away.unlink();
  turned_away_.push_back(standing);
  standing.fewest_held = standing.held_messages;
  warn_if_stalled(standing);
  if (standing.reservation.handle_tick()) ask_refused_senders(standing);
  wake(standing);
}

/// Gives it one early arrival. Once there are none, refused senders are told to try again. Returns
/// whether there is more to do now.
bool StandingReceives::feed(Standing& standing) {
  standing.saves_room = false;
  // Then a task is on its way to end it.
  if (failures_.obstacle_on(standing.operation->channel)) return false;
  if (const std::optional<Key>& holder = standing.reservation.holder()) {
    if (!is_full(standing) && standing.reservation.begin_asking()) {
      inbox_.backpressure().ask(standing.want, *holder, holder->peer, true);
    }
    return false;
  }
  if (standing.is_ranged) return feed_ranged(standing);
  Arrival* const arrival = inbox_.matcher().first_arrival_on(key_of(standing));
  if (arrival != nullptr) return give(standing, *arrival);
  finish_feeding(standing);
  return false;
}

/// It goes round its tags, until a whole round has found nothing.
bool StandingReceives::feed_ranged(Standing& standing) {
  Arrival* const arrival =
      inbox_.matcher().first_arrival_from({standing.next_tag, standing.operation->channel});
  if (arrival != nullptr && arrival->envelope.key.tag <= standing.tags.last) {
    const Key key = arrival->envelope.key;
    if (find(key) == &standing) {
      standing.found_nothing = false;
      if (!give(standing, *arrival)) return false;
    }
    if (key.tag < standing.tags.last) {
      standing.next_tag = key.tag + 1;
      return true;
    }
  }
  standing.next_tag = standing.tags.first;
  if (!std::exchange(standing.found_nothing, true)) return true;
  finish_feeding(standing);
  return false;
}

/// False if the arrival has to stay.
bool StandingReceives::give(Standing& standing, Arrival& arrival) {
  if (inbox_.matcher().is_void(arrival)) {
    inbox_.take_out(arrival);
    return true;
  }
  if (arrival.posts_ahead > posts_.run) {
    await_posts(standing);
    return false;
  }
  // Its own charge must not count against it.
  Inflow& from = context_.peer(arrival.envelope.key.peer).in;
  const std::uint64_t charge = EarlyBudget::charge_for(arrival.envelope);
  inbox_.budget().refund(from, charge);
  const bool has_room = room_in(standing, arrival.envelope) > 0;
  inbox_.budget().charge(from, charge);
  if (!has_room) {
    standing.saves_room = !standing.takes_offers;
    note_no_room(standing);
    turn_away(standing);
    return false;
  }
  const auto taken = inbox_.take_out(arrival);
  Shards::Guard guard(context_.shards);
  take(taken->envelope, std::move(taken->payload), std::move(taken->head), guard);
  return true;
}

void StandingReceives::finish_feeding(Standing& standing) {
  if (posts_.run < posts_.seen) return await_posts(standing);
  if (is_full(standing)) return turn_away(standing);
  standing.turned_away.unlink();
  ask_refused_senders(standing);
}

void StandingReceives::ask_refused_senders(Standing& standing) {
  standing.reservation.note_all_asked();
  Backpressure& backpressure = inbox_.backpressure();
  if (standing.is_ranged) return backpressure.ask_for_probes();
  backpressure.ask(standing.want, key_of(standing), Sources::any(), true);
}

void StandingReceives::accept(std::uint64_t offer_id, Operation& receive) {
  context_.ledger.open(receive);
  Operation* const offer = context_.ledger.find(offer_id);
  const CauseRef obstacle = failures_.obstacle_to(receive).cause;
  if (offer == nullptr || offer->stage != Stage::offered || obstacle) {
    failures_.set_failure(
        receive,
        obstacle ? obstacle : make_cause(ErrorCode::peer_lost, "the offer ended with its session"));
    return context_.ledger.complete(receive);
  }
  inbox_.deliveries().replace(*offer, receive);
}

void StandingReceives::reject(std::uint64_t offer_id) {
  Operation* const offer = context_.ledger.find(offer_id);
  if (offer != nullptr && offer->stage == Stage::offered) inbox_.deliveries().reject(*offer);
}

}  // namespace landfall::protocol

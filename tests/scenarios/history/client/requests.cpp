#include "history/client/requests.hpp"

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "history/client/buffer.hpp"
#include "history/client/rank.hpp"

namespace landfall::scenario::history {
namespace {

/// Posts on one channel and tag hold this, so that the order of their records is their order.
std::mutex& order_of(u32 channel, u64 tag) {
  static std::array<std::mutex, 256> mutexes;
  return mutexes[mix(tag * 31 + channel) % mutexes.size()];
}

void cancel(Record& target, OperationId id) {
  if (atomic(target.completions).load() != 0 && !dice.percent(2)) return;
  const std::lock_guard lock(order_of(target.channel, target.tag));
  Record& record = add_record(Kind::cancel, target.channel, target.tag);
  record.refers_to = index_of(target);
  const Posting posting(record);
  node->channel(target.channel).cancel(id);
}

std::mutex transfers_mutex;
std::deque<std::pair<Record*, OperationId>> transfers_by_age;

void plan_cancel(Record& record, OperationId id, double percent) {
  if (dice.percent(percent / 4)) return cancel(record, id);
  if (dice.percent(percent)) {
    const i64 delay =
        dice.among({0, 0, 20'000, 200'000, millisecond, 20 * millisecond, 300 * millisecond});
    run_anywhere(delay, [&record, id] { cancel(record, id); });
  }
  const std::lock_guard lock(transfers_mutex);
  transfers_by_age.emplace_back(&record, id);
}

/// Returns whether the library accepted the message.
bool send_copy(Record& record, Buffer& buffer, const PostOptions& post,
               const std::function<void()>& then) {
  Callback callback;
  if (!record.has(no_callback)) {
    ++open_requests;
    callback = [&record, then](Completion completion) {
      complete(record, completion);
      if (then) then();
    };
  }
  ErrorCode code{};
  {
    const Posting posting(record);
    code = node->channel(record.channel)
               .send_copy(record.peer, record.tag, buffer.whole(), std::move(callback), post);
  }
  const u64 largest = options.copy_budget_bytes / 2;
  if ((code == ErrorCode::too_large && record.size + 512 <= largest) ||
      (code == ErrorCode::ok && record.size > largest)) {
    note(record, wrong_refusal);
  }
  if (code == ErrorCode::ok) return true;
  record.code = code;
  record.kind = Kind::refused;
  if (!record.has(no_callback)) --open_requests;
  return false;
}

void await_room(u32 channel) {
  Record& record = open_record(Kind::on_room);
  const Posting posting(record);
  node->channel(channel).on_room([&record] { complete(record); });
}

OperationId send_in_place(Record& record, const std::shared_ptr<Buffer>& buffer,
                          const PostOptions& post, const std::function<void()>& then) {
  ++open_requests;
  const Channel channel = node->channel(record.channel);
  Callback callback = [&record, buffer, then](Completion completion) {
    complete(record, completion);
    Buffer::quarantine(record, buffer);
    if (then) then();
  };
  std::optional<DrainHold> hold;
  if (record.has(held_drains)) hold.emplace(channel.hold_drains());
  std::vector<ConstBuffer> list(buffer->pieces().begin(), buffer->pieces().end());
  OperationId id;
  {
    const Posting posting(record);
    id = record.has(in_pieces)
             ? channel.send_gather(record.peer, record.tag, list, std::move(callback), post)
             : channel.send(record.peer, record.tag, list[0], std::move(callback), post);
  }
  std::fill(list.begin(), list.end(), ConstBuffer{});  // The library must have copied the list.
  return id;
}

/// What the calls of one subscription or offer handler share.
struct Handler {
  Handler(Record& own, i64 hold) : record(own), longest_hold(hold) {}

  Record& record;
  i64 longest_hold;  ///< For which a call may keep its message or offer.
  std::atomic<i64> running{0};
  std::atomic<u64> bytes_held{0};
  std::atomic<u64> messages_held{0};
  std::atomic<bool> has_ended{false};
};

std::shared_ptr<Handler> open_handler(Kind kind, u32 channel, u64 first_tag, u64 last_tag,
                                      i64 longest_hold) {
  Record& record = open_record(kind, channel, first_tag);
  record.detail = last_tag;
  record.ranks = ~0ULL;
  return std::make_shared<Handler>(record, longest_hold);
}

Callback on_end(const std::shared_ptr<Handler>& handler) {
  return [handler](Completion completion) {
    handler->has_ended = true;
    if (handler->running != 0) note(handler->record, ran_after_end);
    complete(handler->record, completion);
  };
}

void end_later(Record& record, OperationId id, i64 delay) {
  timers.after(delay, [&record, id] {
    if (!load_has_ended()) cancel(record, id);
  });
}

Record& open_arrival(const Handler& handler, Kind kind, Rank source, u64 tag) {
  Record& record = open_record(kind, handler.record.channel, tag);
  record.refers_to = index_of(handler.record);
  record.peer = source;
  if (handler.has_ended) note(record, ran_after_end);
  if (tag < handler.record.tag || tag > handler.record.detail) note(record, wrong_fields);
  return record;
}

void take_message(const std::shared_ptr<Handler>& handler, SubscriptionLimits limits,
                  Message message) {
  Record& record = open_arrival(*handler, Kind::message, message.source(), message.tag());
  record.size = record.size_got = message.bytes().size();
  record.returned_at = record.called_at = handler->record.called_at;
  record.ready_at = nanoseconds_of(message.ready_at());
  const u64 bytes = handler->bytes_held += record.size;
  if (++handler->messages_held > limits.messages || bytes > limits.bytes) note(record, over_limit);
  record_payload(record, message.bytes());
  complete(record);

  auto release = [&record, handler,
                  kept = std::make_shared<Message>(std::move(message))]() mutable {
    if (!is_payload(kept->bytes(), record.payload_id)) note(record, touched_later);
    handler->bytes_held -= record.size;
    --handler->messages_held;
    kept.reset();
  };
  if (handler->longest_hold == 0 || !dice.percent(50)) return release();
  timers.after(dice.below(handler->longest_hold), std::move(release));
}

void decline(Record& record, Offer offer) {
  record.flags = declined;
  record.size_got = record.detail;
  record.code = ErrorCode::rejected;
  record.queued_at = record.returned_at = now_ns();
  record.completions = 1;
  --open_requests;
  if (dice.percent(50)) offer.reject();  // Dropping an offer rejects it too.
}

void decide(Record& record, Offer offer) {
  record.called_at = now_ns();
  if (dice.percent(8) || held_bytes > 2 * settings.most_held_bytes) {
    return decline(record, std::move(offer));
  }
  record.size = dice.percent(3) ? dice.below(offer.size()) : offer.size() + dice.below(3);
  const auto buffer = std::make_shared<Buffer>(record.size, false);
  const Posting posting(record);
  offer.accept(buffer->whole(), [&record, buffer](Completion completion) {
    if (completion.peer != record.peer || (completion.ok() && completion.size != record.detail)) {
      note(record, wrong_fields);
    }
    buffer->check(record, completion);
    complete(record, completion);
    Buffer::quarantine(record, buffer);
  });
}

void take_offer(const Handler& handler, Offer offer) {
  Record& record = open_arrival(handler, Kind::offer, offer.source(), offer.tag());
  record.ranks = 1ULL << offer.source();
  record.detail = offer.size();
  record.offered_at = current_job_queued_at();
  if (handler.longest_hold == 0 || !dice.percent(30)) return decide(record, std::move(offer));
  timers.after(dice.below(handler.longest_hold),
               [&record, kept = std::make_shared<Offer>(std::move(offer))] {
                 decide(record, std::move(*kept));
               });
}

}  // namespace

std::vector<Rank> ranks_in(u64 mask) {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < node->size(); ++rank) {
    if ((mask >> rank & 1) != 0) ranks.push_back(rank);
  }
  return ranks;
}

Sources sources_in(u64 mask) {
  return mask == all_ranks() && dice.percent(80) ? Sources::any() : Sources::of(ranks_in(mask));
}

void send(Rank destination, const Transfer& transfer) {
  const bool copies = dice.percent(transfer.size <= 200 * kib ? 15 : 2);
  u8 flags = copies ? copied : 0;
  if (!copies && dice.percent(10)) flags |= in_pieces;
  if (!copies && dice.percent(1)) flags |= held_drains;
  if (copies && transfer.size >= 8 && !transfer.then && dice.percent(20)) flags |= no_callback;
  if (transfer.channel >= 100 && dice.percent(1)) flags |= revokes_on_close;
  if (dice.percent(0.02)) flags |= invalid_on_purpose;
  const auto buffer = std::make_shared<Buffer>(transfer.size, (flags & in_pieces) != 0);

  std::unique_lock lock(order_of(transfer.channel, transfer.tag));
  Record& record = add_record(Kind::send, transfer.channel, transfer.tag);
  record.flags = flags;
  record.peer = record.has(invalid_on_purpose) ? node->size() + dice.below(3) : destination;
  record.size = transfer.size;
  record.priority = transfer.priority;
  record.payload_id = settings.incarnation << 32 | index_of(record);
  buffer->fill(record.payload_id);
  const PostOptions post{.priority = transfer.priority,
                         .label = "lbl",
                         .revoke_on_close = record.has(revokes_on_close)};
  if (!copies) {
    const OperationId id = send_in_place(record, buffer, post, transfer.then);
    lock.unlock();
    return plan_cancel(record, id, transfer.cancel_percent);
  }
  const bool is_accepted = send_copy(record, *buffer, post, transfer.then);
  lock.unlock();
  buffer->overwrite();
  if (is_accepted) return;
  if (record.code == ErrorCode::no_room && dice.percent(20)) await_room(transfer.channel);
  send(record.has(invalid_on_purpose) ? 0 : destination, transfer);
}

void receive(u64 sources, const Transfer& transfer) {
  const bool is_split = dice.percent(10);
  const auto buffer = std::make_shared<Buffer>(transfer.size, is_split);
  const Channel channel = node->channel(transfer.channel);
  const Sources from = sources_in(sources);

  std::unique_lock lock(order_of(transfer.channel, transfer.tag));
  Record& record = open_record(Kind::receive, transfer.channel, transfer.tag);
  record.ranks = sources;
  record.size = transfer.size;
  record.priority = transfer.priority;
  record.flags = is_split ? in_pieces : 0;
  record.detail = from.is_any() ? 1 : 0;
  Callback callback = [&record, buffer, then = transfer.then](Completion completion) {
    buffer->check(record, completion);
    complete(record, completion);
    Buffer::quarantine(record, buffer);
    if (then) then();
  };
  const std::vector<MutableBuffer> list(buffer->pieces().begin(), buffer->pieces().end());
  const PostOptions post{.priority = transfer.priority, .label = "lbl"};
  OperationId id;
  {
    const Posting posting(record);
    id = is_split ? channel.receive_scatter(from, transfer.tag, list, std::move(callback), post)
                  : channel.receive(from, transfer.tag, list[0], std::move(callback), post);
  }
  lock.unlock();
  plan_cancel(record, id, transfer.cancel_percent);
}

void subscribe(u32 channel, u64 tag, u64 typical_size, i64 duration) {
  const SubscriptionLimits limits{
      .bytes = dice.among(
          {typical_size, typical_size / 2, 2 * typical_size + 1, 10 * typical_size, 16 * mib}),
      .messages = u32(dice.among({1, 2, 16, 1000, 16384}))};
  const std::lock_guard lock(order_of(channel, tag));
  const auto handler = open_handler(Kind::subscription, channel, tag, tag,
                                    dice.among({0, 0, 100'000, 3 * millisecond}));
  handler->record.size = limits.bytes;
  const auto on_message = [handler, limits](Message message) {
    ++handler->running;
    take_message(handler, limits, std::move(message));
    --handler->running;
  };
  const Posting posting(handler->record);
  const auto id = node->channel(channel).subscribe(tag, limits, on_message, on_end(handler));
  end_later(handler->record, id, duration);
}

void handle_offers(u32 channel, u64 first_tag, u64 last_tag, i64 duration) {
  const std::lock_guard lock(order_of(channel, first_tag));
  const auto handler =
      open_handler(Kind::offer_handler, channel, first_tag, last_tag,
                   dice.among({0, 0, 100'000, 5 * millisecond, 100 * millisecond}));
  const auto on_offer = [handler](Offer offer) {
    ++handler->running;
    take_offer(*handler, std::move(offer));
    --handler->running;
  };
  const Posting posting(handler->record);
  const auto id = node->channel(channel).on_offer({first_tag, last_tag}, on_offer, on_end(handler));
  end_later(handler->record, id, duration);
}

void revoke(u32 channel) {
  const Posting posting(add_record(Kind::revoke, channel));
  node->channel(channel).revoke("the scenario's reason");
}

void drain() {
  Record& record = open_record(Kind::drain);
  const Posting posting(record);
  node->drain([&record](Completion completion) { complete(record, completion); });
}

void cancel_stale_transfers() {
  for (std::unique_lock lock(transfers_mutex); !transfers_by_age.empty(); lock.lock()) {
    const auto [record, id] = transfers_by_age.front();
    if (!record->completed() && now_ns() <= record->called_at + settings.reap_after) return;
    transfers_by_age.pop_front();
    lock.unlock();
    if (!record->completed()) cancel(*record, id);
  }
}

}  // namespace landfall::scenario::history

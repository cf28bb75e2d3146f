// The Outbox's queues: how a send joins one, waits its turn, and completes.

#include "protocol/messaging/outbox.hpp"

#include "protocol/bulk/bulk.hpp"
#include "protocol/messaging/revocations.hpp"
#include "protocol/urgent/usher.hpp"

namespace landfall::protocol {
namespace {

using Stage = Operation::Stage;

bool can_complete(const TagList& sends) {
  return !sends.empty() && sends.front().stage == Stage::decided && !sends.front().is_lent();
}

}  // namespace

Outbox::Outbox(const Context& context, Failures& failures, const Revocations& revocations,
               Usher& usher, Backlog& backlog)
    : context_(context),
      failures_(failures),
      revocations_(revocations),
      usher_(usher),
      backlog_(backlog),
      pusher_(context) {}

SendQueue& Outbox::enqueue(Operation& send) {
  SendQueue& queue = queues_.of(send.peer()).find_or_add({send.tag, send.channel, send.peer()});
  Outflow& out = context_.peer(send.peer()).out;
  if (queue.sends.empty() && !queue.completing) ++out.tags;
  queue.sends.push_back(send);
  send.queue = &queue;
  out.sends.push_back(send);
  ++out.pending;
  if (send.awaits_buffer) ++out.without_buffer;
  return queue;
}

void Outbox::post(Operation& send) {
  pusher_.note_posted(send, context_.wall_time());
  SendQueue& queue = enqueue(send);
  if (const wire::Frame* const confirm = send.is_urgent ? usher_.note_send(send) : nullptr)
    return take_confirm(context_.peer(send.peer()), send, *confirm);
  if (CauseRef obstacle = failures_.obstacle_to(send).cause) {
    if (send.has_copy) send.delivery = Delivery::unknown;
    decide(send, std::move(obstacle));
    return settle(queue);
  }
  if (queue.next == nullptr) queue.next = &send;
  schedule(queue);
}

void Outbox::adopt(Operation& send) {
  SendQueue& queue = enqueue(send);
  Peer& peer = context_.peer(send.peer());
  send.eager = send.size <= context_.config.eager_bytes;
  mark_written(peer, send);
  if (!send.eager) {
    expose(peer, send);
    pusher_.begin(peer, send, pusher_.frame_bytes(), send.posted_at);
  }
  // A revocation goes ahead of any record on the connection, so the receiver will drop this one.
  if (CauseRef obstacle = failures_.obstacle_to(send).cause) {
    decide(send, std::move(obstacle));
    settle(queue);
  }
}

void Outbox::schedule(SendQueue& queue) {
  if (queue.next == nullptr) queue.allowance = 0;
  if (queue.next == nullptr || queue.cancels > 0 || queue.next->in_copy ||
      queue.next->awaits_buffer)
    return unschedule(queue);
  if (queue.in_line.is_linked()) return;
  if (!revocations_.are_caught_up()) return held_.push_back(queue);
  Peer& peer = context_.peer(queue.key.peer);
  peer.out.ready.add(queue);
  context_.sessions.mark_dirty(peer);
}

void Outbox::take_turn() {
  if (held_.empty() || !revocations_.are_caught_up()) return;
  backlog_.run([this] {
    if (held_.empty()) return false;
    SendQueue& queue = held_.front();
    held_.pop_front();
    schedule(queue);
    return true;
  });
}

bool Outbox::holds_sends() const { return !held_.empty() || !revocations_.are_caught_up(); }

void Outbox::fail(Operation& send, const CauseRef& cause, bool certain) {
  if (send.stage == Stage::decided) return;
  if ((send.stage == Stage::written || send.has_copy) && !certain)
    send.delivery = Delivery::unknown;
  SendQueue& queue = *send.queue;
  queue.next = nullptr;
  decide(send, cause);
  settle(queue);
}

void Outbox::decide(Operation& send, CauseRef failure) {
  send.stage = Stage::decided;
  end_flight(send);
  if (failure) failures_.set_failure(send, std::move(failure));
  end_cancel(send);
  withdraw_buffer(send);
}

void Outbox::give_back_buffers(Peer& peer) {
  for (Operation& send : peer.out.sends) {
    const bool is_borrowed = send.size > 0 && (!send.storage || send.in_copy);
    if (!is_borrowed || send.stage == Stage::decided || send.awaits_buffer) continue;
    if (peer.out.push.send == &send) pusher_.end(peer);
    withdraw_buffer(send);
    send.awaits_buffer = true;
    ++peer.out.without_buffer;
    schedule(*send.queue);
  }
}

void Outbox::withdraw_buffer(Operation& send) {
  pusher_.note_ended(send);
  if (send.awaits_buffer) return;
  if (send.in_copy) context_.host.withdraw_copy(send);
  if (send.bundle != nullptr) bundler_.note_decided(send);
  if (send.with_movers) {
    context_.host.tell_bulk([id = send.id](Bulk& bulk) { bulk.supplier().withdraw(id); });
  }
}

void Outbox::handle_buffer(Operation& send) {
  send.awaits_buffer = false;
  --context_.peer(send.peer()).out.without_buffer;
  schedule(*send.queue);
}

void Outbox::handle_released(Operation& send) {
  if (send.queue != nullptr) return settle(*send.queue);
  if (!send.is_lent()) complete(send);
}

void Outbox::complete(Operation& send) {
  Outflow& out = context_.peer(send.peer()).out;
  --out.pending;
  if (send.awaits_buffer) --out.without_buffer;
  context_.ledger.complete(send);
}

void Outbox::settle(SendQueue& queue) {
  schedule(queue);
  complete_in_order(queue);
}

/// It erases the queue once that is empty.
void Outbox::complete_in_order(SendQueue& queue) {
  if (std::exchange(queue.completing, true)) return;
  backlog_.run([this, &queue] {
    if (can_complete(queue.sends)) {
      complete(queue.sends.front());
      if (can_complete(queue.sends)) return true;
    }
    queue.completing = false;
    if (queue.sends.empty()) {
      --context_.peer(queue.key.peer).out.tags;
      queues_.of(queue.key.peer).erase(queue);
    }
    return false;
  });
}

}  // namespace landfall::protocol

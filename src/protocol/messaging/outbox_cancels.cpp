// Cancels the Outbox's sends.

#include "protocol/messaging/outbox.hpp"

namespace landfall::protocol {
namespace {

using Stage = Operation::Stage;
using wire::FrameType;

}  // namespace

void Outbox::cancel(Operation& send) {
  SendQueue& queue = *send.queue;
  if (send.cancels_through != 0) return;
  send.cancels_through = context_.ledger.last_order();
  Peer& peer = context_.peer(send.peer());
  ++queue.cancels;
  ++peer.out.cancels;
  if (send.stage == Stage::waiting) return cancel_unwritten(peer, send);
  // Only the receiver can tell. It answers, unless the confirmation is on its way.
  schedule(queue);
  wire::Frame frame = header_of(send, FrameType::cancel);
  frame.size = send.sequence;
  context_.sessions.send(peer, frame);
}

/// Only the receiver can tell whether a copy has matched.
void Outbox::cancel_unwritten(Peer& peer, Operation& send) {
  if (!send.has_copy || send.cancel_won) return cancel_from(send);
  schedule(*send.queue);
  wire::Frame frame = header_of(send, FrameType::cancel);
  frame.extra = send.urgent->serial;
  context_.sessions.send(peer, frame);
}

void Outbox::cancel_from(Operation& first) {
  if (std::exchange(first.cancel_won, true)) return;
  backlog_.run([this, id = first.id]() mutable {
    Operation* const send = context_.ledger.find(id);
    // Whatever failed it in the meantime fails the later ones too.
    if (send == nullptr || send->stage == Stage::decided) return false;
    const Operation* const later = cancel_next(*send);
    if (later != nullptr) id = later->id;
    return later != nullptr;
  });
}

/// Hands the cancellation on to the next send, which keeps the queue from being written until the
/// last has failed. Returns that send, unless it is spared or another task has it.
Operation* Outbox::cancel_next(Operation& send) {
  SendQueue& queue = *send.queue;
  Outflow& out = context_.peer(send.peer()).out;
  Operation* later = successor(send);
  if (queue.next == &send) queue.next = later;
  if (later != nullptr && later->order <= send.cancels_through) {
    if (later->cancels_through == 0) {
      ++queue.cancels;
      ++out.cancels;
    }
    later->cancels_through = std::max(later->cancels_through, send.cancels_through);
    if (std::exchange(later->cancel_won, true)) later = nullptr;
  } else {
    later = nullptr;
  }
  context_.ledger.note_cancel(send);
  decide(send, cancellation_);
  // It was never a message, so it need not wait for the ones before it.
  send.by_tag.unlink();
  send.queue = nullptr;
  if (!send.is_lent()) complete(send);
  settle(queue);
  return later;
}

void Outbox::end_cancel(Operation& send) {
  if (std::exchange(send.cancels_through, 0) == 0) return;
  --send.queue->cancels;
  --context_.peer(send.peer()).out.cancels;
}

}  // namespace landfall::protocol

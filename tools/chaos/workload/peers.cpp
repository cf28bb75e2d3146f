#include "chaos/workload/peers.hpp"

#include <fmt/format.h>

#include "chaos/workload/plan.hpp"

namespace landfall::chaos {

Peers::Peers(Context& context)
    : context_(context), peers_(context.node.size()), live_(everyone(context.node.size())) {
  context.node.on_peer_event([this](const PeerEvent& event) { handle(event); });
}

void Peers::in_this_session(Rank peer, Micros due_us, Function<void()> task) {
  context_.timers.at(due_us, [this, peer, session = peers_[peer].sessions_ended,
                              task = std::move(task)]() mutable {
    if (peers_[peer].sessions_ended == session) task();
  });
}

void Peers::handle(const PeerEvent& event) {
  using Kind = PeerEvent::Kind;
  constexpr std::array happenings{Happening::lost, Happening::left, Happening::ready,
                                  Happening::readmitted, Happening::replaced};
  constexpr std::array names{"lost", "left", "ready", "readmitted", "replaced"};
  const auto index = static_cast<std::size_t>(event.kind);
  context_.recorder.note_event(happenings.at(index), event.peer, event.generation, event.cause);
  fmt::print(stderr, "{:.6f} event: rank {} (generation {}) {}: {}\n", in_seconds(now_us()),
             event.peer, event.generation, names.at(index), event.cause);

  Peer& peer = peers_.at(event.peer);
  if (event.kind == Kind::replaced) {
    replaced_ = true;
    return;
  }
  peer.wanted_back = event.kind == Kind::lost || event.kind == Kind::ready;
  if (event.kind == Kind::readmitted) {
    live_ |= only(event.peer);
    return;
  }
  const bool was_live = has(live_, event.peer);
  live_ &= ~only(event.peer);
  ++peer.sessions_ended;
  if (was_live && !peer.readmitting && event.kind == Kind::lost) probe(event.peer);
  readmit_soon(event.peer);
}

/// Failure is sticky: until this rank asks to readmit the peer, these must fail at once.
void Peers::probe(Rank peer) {
  if (context_.closing) return;
  const Operation doomed{.message = context_.random.next() | MessageId{1} << 63,
                         .tag = plan_tag,
                         .peers = only(peer),
                         .size = sizeof(MessageId),
                         .expected = ErrorCode::peer_lost};
  context_.transfers.send(doomed);
  context_.transfers.receive(doomed, doomed.size);
}

void Peers::readmit_soon(Rank peer) {
  if (!peers_[peer].wanted_back || std::exchange(peers_[peer].readmitting, true)) return;
  context_.timers.after(context_.random.spread(millisecond, second),
                        [this, peer] { readmit(peer); });
}

void Peers::readmit(Rank peer) {
  if (!peers_[peer].wanted_back) {
    peers_[peer].readmitting = false;
    return;
  }
  context_.posters.catch_up();  // No post of the old session may land in the new one.
  Operation& operation = context_.recorder.begin({.peers = only(peer), .kind = Call::readmit});
  context_.node.readmit(peer, [this, peer, &operation](const Completion& done) {
    context_.recorder.finish(operation, done);
    peers_[peer].readmitting = false;
    readmit_soon(peer);
  });
}

}  // namespace landfall::chaos

#include "protocol/messaging/backpressure.hpp"

namespace landfall::protocol {
namespace {

using wire::FrameType;

/// Of each kind, before the next sender has its turn.
constexpr std::uint32_t wants_in_a_row = 64;
/// Telling a sender anything ends in a system call.
constexpr std::uint32_t steps_for_a_write = 32;

}  // namespace

Backpressure::Backpressure(Rank job_size, SessionLayer& sessions, Matcher& matcher,
                           const EarlyBudget& budget, Backlog& backlog)
    : sessions_(sessions),
      matcher_(matcher),
      budget_(budget),
      backlog_(backlog),
      senders_(job_size) {}

Backpressure::Sender& Backpressure::sender_of(Peer& peer) {
  std::unique_ptr<Sender>& sender = senders_[peer.rank()];
  if (!sender) sender = std::make_unique<Sender>(Sender{.peer = &peer});
  return *sender;
}

void Backpressure::refuse(Peer& peer, std::uint64_t charge) {
  // Everything behind it is discarded too, which keeps each tag's order with no state per tag.
  peer.in.discarding = true;
  ++peer.counters().refusals;
  Sender& sender = sender_of(peer);
  sender.refused_bytes = charge;
  sender.held_bytes = peer.in.held_bytes;
  if (!sender.awaits_resume.is_linked()) awaiting_resume_.push_back(sender);
  sessions_.send(peer, {.type = FrameType::refuse, .id = peer.stream.received - 1});
}

void Backpressure::handle_probe(Peer& peer, const wire::Frame& probe, std::uint64_t spare_room) {
  Sender& sender = sender_of(peer);
  sender.tags = probe.extra;
  if (!std::exchange(sender.is_probing, true)) {
    ++probers_;
    sender.told_up_to = serial_;
    up_to_date_.push_back(sender);
  }
  send_want(peer, {probe.tag, probe.channel}, spare_room);
}

void Backpressure::handle_caught_up(Peer& peer) {
  Sender& sender = sender_of(peer);
  if (std::exchange(sender.is_probing, false)) --probers_;
  sender.has_own_news = false;
  sender.awaits_wants.unlink();
  if (!peer.in.discarding) sender.awaits_resume.unlink();
}

void Backpressure::forget(Peer& peer) {
  peer.in.discarding = false;
  if (!senders_[peer.rank()]) return;
  handle_caught_up(peer);
  senders_[peer.rank()]->window = {};
}

void Backpressure::handle_acknowledged(Peer& peer) {
  Sender* const sender = senders_[peer.rank()].get();
  if (sender == nullptr) return;
  sender->window.acknowledge(peer.stream.acknowledged,
                             peer.stream.sent + peer.stream.unsent.size());
  if (!sender->is_probing || sender->awaits_wants.is_linked()) return;
  behind_.push_back(*sender);
  start_telling();
}

void Backpressure::ask(std::unique_ptr<Want>& want, const Key& tag, const Sources& sources,
                       bool is_for_subscription) {
  if (sources.is_single() ? !is_probing(sources.ranks().front()) : !has_probers()) return;
  want = std::make_unique<Want>(Want{tag, sources, 0, is_for_subscription});
  if (sources.is_single()) {
    Sender& sender = *senders_[sources.ranks().front()];
    want->serial = ++own_serial_;
    sender.own_wants.push_back(*want);
    if (!sender.awaits_wants.is_linked()) return;
    // One that is behind already must keep its place.
    if (std::exchange(sender.has_own_news, true)) return;
    sender.awaits_wants.unlink();
    behind_.push_back(sender);
  } else {
    want->serial = ++serial_;
    shared_wants_.push_back(*want);
    behind_.splice(behind_.end(), up_to_date_);
  }
  start_telling();
}

void Backpressure::ask_for_probes() {
  if (!has_probers()) return;
  probes_asked_at_ = ++serial_;
  behind_.splice(behind_.end(), up_to_date_);
  start_telling();
}

void Backpressure::start_telling() {
  if (std::exchange(is_telling_, true)) return;
  backlog_.defer([this] {
    if (!behind_.empty()) tell(behind_.front());
    return is_telling_ = !behind_.empty();
  });
}

void Backpressure::tell(Sender& sender) {
  sender.awaits_wants.unlink();
  sender.has_own_news = false;
  if (sender.window.count() >= FrameWindow::least_limit) return;
  backlog_.charge(steps_for_a_write);
  Peer& peer = *sender.peer;
  if (sender.told_up_to < probes_asked_at_ ||
      serial_ - sender.told_up_to > sender.tags + std::uint64_t{wants_in_a_row}) {
    sessions_.send(peer, {.type = FrameType::probe_again, .id = peer.stream.received});
    sender.window.add();
    sender.told_up_to = serial_;
  }

  for (std::uint32_t n = 0; n < wants_in_a_row && !sender.own_wants.empty(); ++n) {
    Want& want = *sender.own_wants.begin();
    want.hook.unlink();
    tell(sender, want);
  }
  const auto is_told = [](const Want& want, std::uint64_t serial) { return want.serial <= serial; };
  auto next = shared_wants_.lower_bound(sender.told_up_to, is_told);
  for (std::uint32_t n = 0; n < wants_in_a_row && next != shared_wants_.end(); ++n, ++next) {
    tell(sender, *next);
  }
  sender.told_up_to = next == shared_wants_.end() ? serial_ : next->serial - 1;
  const bool has_more = !sender.own_wants.empty() || sender.told_up_to < serial_;
  (has_more ? behind_ : up_to_date_).push_back(sender);
}

void Backpressure::tell(Sender& sender, const Want& want) {
  backlog_.charge(1);
  if (want.sources.contains(sender.peer->rank()) &&
      send_want(*sender.peer, want.tag, want.is_for_subscription ? 1 : 0)) {
    sender.window.add();
  }
}

/// Asking for too many is safe: the surplus is held or refused like any other message. So is asking
/// for too few, since the sender then probes for the next.
bool Backpressure::send_want(Peer& peer, const Key& tag, std::uint64_t spare_room) {
  const ReceiveQueue* const queue = matcher_.receives_for({tag.tag, tag.channel, peer.rank()});
  // Its message would only be refused again.
  if (queue != nullptr && queue->posted.front().awaits_buffer) return false;
  const std::uint64_t count = spare_room + (queue == nullptr ? 0 : queue->count());
  if (count == 0) return false;
  sessions_.send(peer, {.type = FrameType::want,
                        .channel = tag.channel,
                        .tag = tag.tag,
                        .id = peer.stream.received,
                        .size = count});
  return true;
}

void Backpressure::resume_a_sender(bool is_tick) {
  if (awaiting_resume_.empty()) return;
  // Senders that were never refused can keep the budget too full for plenty to be free. So each
  // tick also resumes one whose earlier messages have moved on, if its next would fit.
  const auto may_resume = [&](const Sender& sender) {
    const Inflow& from = sender.peer->in;
    return !from.discarding &&
           (budget_.has_plenty_for(from, sender.refused_bytes, std::max<Rank>(probers_, 1)) ||
            (is_tick && from.held_bytes <= sender.held_bytes / 2 &&
             budget_.admits(from, sender.refused_bytes)));
  };
  const auto first = awaiting_resume_.begin();
  const auto end = is_tick ? awaiting_resume_.end() : std::next(first);
  const auto found = std::find_if(first, end, may_resume);
  if (found == end) return awaiting_resume_.splice(awaiting_resume_.end(), awaiting_resume_, first);
  sessions_.send(*found->peer, {.type = FrameType::resume});
  awaiting_resume_.erase(found);
}

}  // namespace landfall::protocol

#include "protocol/messaging/bundler.hpp"

#include <bit>

#include "protocol/bulk/bulk.hpp"

namespace landfall::protocol {

BundlePlace Bundler::offer(Peer& peer, Operation& send) {
  if (context_.shards.is_split() || context_.shards.are_wanted()) return {};
  load_.note_message(send.size, context_.wall_time());
  if (open_ != nullptr ? !could_join(peer, send, open_->whole) : !begins_a_run(peer, send))
    return {};
  if (!context_.copies.touch(send)) return {};
  if (open_ == nullptr) open(send);

  Lent& bundle = *open_;
  const BundlePlace place{.number = static_cast<std::uint32_t>(bundle.whole.id),
                          .offset = static_cast<std::uint32_t>(bundle.whole.size)};
  send.index_in_bundle = bundle.members.size();
  bundle.lent = bundle.undecided |= Bundle::Mask{1} << send.index_in_bundle;
  bundle.add(send);
  if (bundle.members.size() == Bundle::most_members ||
      bundle.whole.size + send.size > wire::max_chunk_bytes) {
    close();
  }
  return place;
}

bool Bundler::is_wanted_by(const Peer& peer) const {
  return (peer.out.bundling == Bundling::wanted ||
          (peer.out.bundling == Bundling::accepted && load_.is_heavy(context_.wall_time()))) &&
         context_.has_cores_for_bundles();
}

bool Bundler::is_overflow(const Peer& peer, const Operation& send) const {
  return peer.out.is_overflow(send, context_.wall_time()) &&
         peer.out.bundling >= Bundling::for_overflow;
}

bool Bundler::could_join(const Peer& peer, const Operation& send, const Operation& first) const {
  const BundleRules& rules = context_.config.bundles;
  const bool is_alike = is_overflow(peer, send)
                            ? send.size > 0 && send.size <= rules.most_message_bytes &&
                                  send.priority <= first.priority
                            : rules.suit(send.size) && send.priority == first.priority;
  return is_alike && send.channel == first.channel && Bundle::could_hold(send) && !send.is_lent() &&
         send.bad_buffer == BadBuffer::none;
}

/// It looks at the sends that follow on its tag, and then at the next of each other tag.
bool Bundler::begins_a_run(const Peer& peer, const Operation& first) const {
  if (peer.out.refused || !(is_overflow(peer, first) || is_wanted_by(peer))) return false;
  const BundleRules& rules = context_.config.bundles;
  std::uint32_t messages = 0;
  std::uint64_t bytes = 0;
  const auto is_enough = [&] {
    return messages >= rules.fewest_members && bytes >= rules.least_bundle_bytes;
  };
  // A full connection frees its window a few places at a time, until bundles have relieved it.
  const std::uint32_t room =
      is_overflow(peer, first) ? Bundle::most_members : peer.out.express_credit();
  const auto count = [&](const Operation& send) {
    if (messages == room || !could_join(peer, send, first)) return false;
    ++messages;
    bytes += send.size;
    return !is_enough();
  };
  const TagList& on_tag = first.queue->sends;
  if (std::all_of(on_tag.iterator_to(first), on_tag.end(), count)) {
    peer.out.ready.visit_next_queues(first.priority,
                                     [&](const SendQueue& queue) { return count(*queue.next); });
  }
  return is_enough();
}

void Bundler::open(const Operation& first) {
  // Every operation's id is above these numbers.
  while (++last_number_ == 0 || bundles_.contains(last_number_)) {
  }
  open_ = &bundles_.try_emplace(last_number_, first).first->second;
  open_->whole.id = last_number_;
}

void Bundler::close() {
  if (open_ == nullptr) return;
  Operation& whole = std::exchange(open_, nullptr)->whole;
  Outflow& out = context_.peer(whole.peer()).out;
  ++out.transfers;
  ++out.bundles;
  const Transfer transfer{.operation = &whole, .message_id = whole.id, .peer = whole.peer()};
  context_.host.tell_bulk([transfer](Bulk& bulk) { bulk.supplier().expose(transfer); });
}

void Bundler::note_decided(const Operation& send) {
  auto& bundle = static_cast<Lent&>(*send.bundle);
  bundle.undecided &= ~(Bundle::Mask{1} << send.index_in_bundle);
  if (!bundle.has_news.is_linked()) with_news_.push_back(bundle);
}

void Bundler::withdraw_decided() {
  for (; !with_news_.empty(); with_news_.pop_front()) {
    const Lent& bundle = with_news_.front();
    context_.host.tell_bulk([id = bundle.whole.id, kept = bundle.undecided](Bulk& bulk) {
      kept == 0 ? bulk.supplier().withdraw(id) : bulk.supplier().withdraw_pieces(id, ~kept);
    });
  }
}

void Bundler::release(const Operation& whole, Bundle::Mask members,
                      absl::FunctionRef<void(Operation&)> visit) {
  auto& bundle = static_cast<Lent&>(*whole.bundle);
  members &= bundle.lent;
  bundle.lent &= ~members;
  for (; members != 0; members &= members - 1) {
    Operation& send = *std::exchange(bundle.members[std::countr_zero(members)], nullptr);
    send.bundle = nullptr;
    visit(send);
  }
  if (bundle.lent != 0) return;
  Outflow& out = context_.peer(whole.peer()).out;
  --out.transfers;
  --out.bundles;
  bundles_.erase(std::uint64_t{whole.id});
}

}  // namespace landfall::protocol

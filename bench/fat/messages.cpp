#include "bench/fat/messages.hpp"

#include <algorithm>
#include <functional>

#include "landfall/channel.hpp"

namespace landfall::bench::fat {
namespace {

constexpr Tag common_tag = tags::record;

/// A send's callback, which keeps the block until then.
Callback keeping(Outgoing block) {
  return [block = std::move(block)](const Completion& sent) { succeeded(sent); };
}

void send_on_own_tag(Session& session, Rank destination, Tag tag, Outgoing block) {
  const std::span<const std::byte> bytes = block.bytes();
  session.messenger().send(destination, tag, bytes, 0, keeping(std::move(block)));
}

/// Hands every block on the common tag to a handler. Landfall has a subscription for that. Any
/// other system keeps receives posted, and posts each again after its handler.
class CommonTag {
 public:
  using Handler = std::function<void(std::span<const std::byte> block, Clock::time_point ready_at)>;

  CommonTag(Session& session, Handler handler)
      : messenger_(session.messenger()),
        channel_(messenger_.store_channel()),
        handler_(std::move(handler)) {
    if (channel_ != nullptr) {
      channel_->subscribe(
          common_tag, {},
          [this](const Message& message) { handler_(message.bytes(), message.ready_at()); },
          [](const Completion& ended) { succeeded(ended); });
      return;
    }
    const Parameters& p = session.parameters();
    for (Rank neighbour = 1; neighbour <= p.senders; ++neighbour) {
      if (session.rank() != 0 && session.rank() != neighbour) continue;
      for (unsigned posted = 0; posted <= p.depth / p.senders; ++posted) {
        receive(session.rank() == 0 ? neighbour : 0, buffers_.emplace_back(p.bytes));
      }
    }
  }

  void send(Rank destination, Outgoing block) {
    const std::span<const std::byte> bytes = block.bytes();
    Callback callback = keeping(std::move(block));
    if (channel_ != nullptr) {
      channel_->send(destination, common_tag, bytes, std::move(callback));
    } else {
      messenger_.send(destination, common_tag, bytes, 0, std::move(callback));
    }
  }

 private:
  void receive(Rank source, std::span<std::byte> buffer) {
    messenger_.receive(source, common_tag, buffer, 0, [this, buffer](const Completion& received) {
      if (!succeeded(received)) return;
      handler_(buffer, received.ready_at);
      receive(received.peer, buffer);
    });
  }

  replay::Messenger& messenger_;
  const Channel* channel_;
  Handler handler_;
  std::deque<std::vector<std::byte>> buffers_;
};

class PostingCourier final : public Courier {
 public:
  PostingCourier(Session& session, Chains& chains) : session_(session), chains_(chains) {}

  void expect(SlotIndex slot) override {
    const Layout& layout = chains_.layout();
    session_.messenger().receive(layout.slots[slot].neighbour, layout.tag_of(slot),
                                 chains_.buffer_of(slot), 0, [this, slot](const Completion& echo) {
                                   if (succeeded(echo)) chains_.arrived(slot, echo.ready_at);
                                 });
  }

  void send(SlotIndex slot, Outgoing block) override {
    const Layout& layout = chains_.layout();
    send_on_own_tag(session_, layout.slots[slot].neighbour, layout.tag_of(slot), std::move(block));
  }

 private:
  Session& session_;
  Chains& chains_;
};

class SubscribingCourier final : public Courier {
 public:
  SubscribingCourier(Session& session, Chains& chains)
      : chains_(chains), tag_(session, std::bind_front(&SubscribingCourier::unpack, this)) {}

  void send(SlotIndex slot, Outgoing block) override {
    tag_.send(chains_.layout().slots[slot].neighbour, std::move(block));
  }

 private:
  void unpack(std::span<const std::byte> block, Clock::time_point ready_at) {
    const std::uint64_t slot = Label::of(block).slot;
    if (slot >= chains_.layout().slots.size()) give_up("an echo names no slot");
    std::ranges::copy(block, chains_.buffer_of(slot).begin());
    chains_.arrived(slot, ready_at);
  }

  Chains& chains_;
  CommonTag tag_;
};

void mark_as_echoed(const Session& session, Outgoing& block, Clock::time_point ready_at) {
  Label label = Label::of(block.bytes());
  label.echoed_ns = session.ns(ready_at);
  label.put_on(block.bytes());
}

class PostingEcho {
 public:
  explicit PostingEcho(Session& session) : session_(session), layout_(session.parameters()) {
    for (SlotIndex slot = 0; slot < layout_.slots.size(); ++slot) {
      if (layout_.slots[slot].neighbour == session.rank()) receive(slot);
    }
  }

 private:
  void receive(SlotIndex slot) {
    Outgoing block(layout_.slots[slot].bytes, layout_.largest_bytes);
    const std::span<std::byte> bytes = block.bytes();
    auto echo = [this, slot, block = std::move(block)](const Completion& received) mutable {
      if (!succeeded(received)) return;
      ++layout_.slots[slot].round;
      receive(slot);
      mark_as_echoed(session_, block, received.ready_at);
      send_on_own_tag(session_, 0, received.tag, std::move(block));
    };
    session_.messenger().receive(0, layout_.tag_of(slot), bytes, 0, std::move(echo));
  }

  Session& session_;
  Layout layout_;
};

class SubscribingEcho {
 public:
  explicit SubscribingEcho(Session& session)
      : session_(session), tag_(session, std::bind_front(&SubscribingEcho::echo, this)) {}

 private:
  void echo(std::span<const std::byte> received, Clock::time_point ready_at) {
    Outgoing block(received.size(), received.size());
    std::ranges::copy(received, block.bytes().begin());
    mark_as_echoed(session_, block, ready_at);
    tag_.send(0, std::move(block));
  }

  Session& session_;
  CommonTag tag_;
};

}  // namespace

Courier& courier_by_messages(Session& session, Chains& chains) {
  if (session.parameters().one_tag()) return session.keep<SubscribingCourier>(session, chains);
  return session.keep<PostingCourier>(session, chains);
}

void echo_messages(Session& session) {
  if (session.parameters().one_tag()) {
    session.keep<SubscribingEcho>(session);
  } else {
    session.keep<PostingEcho>(session);
  }
}

}  // namespace landfall::bench::fat

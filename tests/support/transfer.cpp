#include "tests/support/transfer.hpp"

#include <fmt/format.h>

#include <array>
#include <thread>

namespace landfall {

std::ostream& operator<<(std::ostream& out, ErrorCode code) { return out << name_of(code); }

std::ostream& operator<<(std::ostream& out, const Completion& completion) {
  constexpr std::array deliveries{"delivered", "not_delivered", "unknown"};
  return out << fmt::format(
             "{{{}, {}, peer {}, tag {}, {} bytes, \"{}\"}}", name_of(completion.error.code),
             deliveries.at(static_cast<std::size_t>(completion.delivery)), completion.peer,
             completion.tag, completion.size, completion.error.message);
}

}  // namespace landfall

namespace landfall::test {

Callback Transfer::callback() const {
  return [state = state_, called = false](Completion completion) mutable {
    EXPECT_FALSE(std::exchange(called, true)) << "completed again: " << completion;
    state->completions(std::move(completion));
  };
}

const Completion& Transfer::wait(std::chrono::seconds limit) const {
  if (!state_->result) state_->result = state_->completions.next(limit);
  return *state_->result;
}

bool Transfer::stays_pending(std::chrono::milliseconds period) const {
  return !state_->result && state_->completions.stays_empty(period);
}

testing::AssertionResult Transfer::holds(std::size_t size, std::uint64_t seed) const {
  const Completion& done = wait();
  if (!done.ok() || done.size != size) {
    return testing::AssertionFailure() << "expected " << size << " bytes, got " << done;
  }
  if (!is_pattern(std::span(buffer()).first(size), seed)) {
    return testing::AssertionFailure() << "the bytes are not pattern " << seed << ": " << done;
  }
  return testing::AssertionSuccess();
}

Transfer send(const Channel& channel, Rank destination, Tag tag, Bytes block, PostOptions options) {
  return {std::move(block), [&](const Bytes& bytes, Callback callback) {
            return channel.send(destination, tag, bytes, std::move(callback), options);
          }};
}

Transfer receive(const Channel& channel, const Sources& sources, Tag tag, std::size_t capacity,
                 PostOptions options) {
  return {Bytes(capacity), [&](Bytes& bytes, Callback callback) {
            return channel.receive(sources, tag, bytes, std::move(callback), options);
          }};
}

Transfer accept(Offer offer, std::size_t capacity) {
  return {Bytes(capacity), [&](Bytes& bytes, Callback callback) {
            offer.accept(bytes, std::move(callback));
            return OperationId::none;
          }};
}

Completion barrier(const Node& node) {
  const Completions done;
  node.barrier(done);
  return done.next();
}

Completion drain(const Node& node) {
  const Completions done;
  node.drain(done);
  return done.next();
}

Snapshot inspect(const Node& node) {
  const Inbox<Snapshot> snapshots;
  node.inspect(snapshots);
  return snapshots.next();
}

PeerEvent await_event(const Inbox<PeerEvent>& events, PeerEvent::Kind kind, Rank peer) {
  for (;;) {
    PeerEvent event = events.next();
    if (event.kind == kind && event.peer == peer) return event;
  }
}

bool eventually(const std::function<bool()>& condition, std::chrono::seconds limit) {
  const auto deadline = Clock::now() + limit;
  while (!condition()) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

}  // namespace landfall::test

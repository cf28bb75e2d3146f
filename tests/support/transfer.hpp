#pragma once

#include <gmock/gmock.h>

#include <memory>
#include <optional>
#include <ostream>

#include "landfall/landfall.hpp"
#include "tests/support/inbox.hpp"
#include "tests/support/payload.hpp"

namespace landfall {

std::ostream& operator<<(std::ostream& out, ErrorCode code);
std::ostream& operator<<(std::ostream& out, const Completion& completion);

}  // namespace landfall

namespace landfall::test {

using Completions = Inbox<Completion>;

/// A send or receive that keeps its own buffer alive. Completing twice fails the test.
class Transfer {
 public:
  [[nodiscard]] OperationId id() const { return id_; }

  /// Waits for the completion. It may be asked for again.
  const Completion& wait(std::chrono::seconds limit = patience) const;
  [[nodiscard]] bool stays_pending(std::chrono::milliseconds period = a_while) const;

  /// Waits, and tells whether it succeeded with exactly `pattern(size, seed)`.
  [[nodiscard]] testing::AssertionResult holds(std::size_t size, std::uint64_t seed = 0) const;
  [[nodiscard]] Bytes& buffer() const { return state_->buffer; }

  /// For posting by other means than `send` and `receive`: `post(buffer, callback)` gives the id.
  template <typename Post>
  Transfer(Bytes buffer, Post post) : state_(std::make_shared<State>(std::move(buffer))) {
    id_ = post(state_->buffer, callback());
  }

 private:
  struct State {
    explicit State(Bytes bytes) : buffer(std::move(bytes)) {}

    Bytes buffer;
    Completions completions;
    std::optional<Completion> result;
  };

  [[nodiscard]] Callback callback() const;

  std::shared_ptr<State> state_;
  OperationId id_{};
};

Transfer send(const Channel& channel, Rank destination, Tag tag, Bytes block,
              PostOptions options = {});
/// The buffer starts as zeros.
Transfer receive(const Channel& channel, const Sources& sources, Tag tag, std::size_t capacity,
                 PostOptions options = {});
Transfer accept(Offer offer, std::size_t capacity);

// These block until the call completes.
Completion barrier(const Node& node);
Completion drain(const Node& node);
Snapshot inspect(const Node& node);

/// Skips events until one of this kind about this peer comes.
PeerEvent await_event(const Inbox<PeerEvent>& events, PeerEvent::Kind kind, Rank peer);
/// Polls until `condition` holds. False if it never does.
bool eventually(const std::function<bool()>& condition, std::chrono::seconds limit = patience);

// Matchers for a Completion.
MATCHER(Succeeded, "succeeded") { return arg.ok() && arg.delivery == Delivery::delivered; }
MATCHER_P(FailedWith, code, "") { return arg.error.code == code; }
MATCHER_P(UndeliveredWith, code, "") {
  return arg.error.code == code && arg.delivery == Delivery::not_delivered;
}

}  // namespace landfall::test

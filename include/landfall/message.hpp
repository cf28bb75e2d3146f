#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
#include <span>

#include "landfall/buffer.hpp"
#include "landfall/completion.hpp"
#include "landfall/handler.hpp"
#include "landfall/post_options.hpp"

namespace landfall {

class Message;

namespace detail {
class Core;
/// The session that it came in.
std::uint32_t session_of(const Message& message);
}  // namespace detail
namespace protocol {
struct Operation;
}

/// A message that a subscription took. It is charged to the subscription's limits until destroyed.
class LANDFALL_API Message {
 public:
  Message(std::shared_ptr<detail::Core> core, protocol::Operation& operation);
  Message(Message&& other) noexcept;
  Message& operator=(Message&& other) noexcept;
  ~Message();

  [[nodiscard]] Rank source() const;
  [[nodiscard]] Tag tag() const;
  [[nodiscard]] std::uint32_t header() const;
  [[nodiscard]] std::span<std::byte> bytes() const;
  [[nodiscard]] Clock::time_point ready_at() const;

 private:
  friend std::uint32_t detail::session_of(const Message& message);

  std::shared_ptr<detail::Core> core_;
  protocol::Operation* operation_;
};

/// What a subscription's unreleased messages may add up to. At the limit, senders wait. A message
/// larger than `bytes` fails at its sender with `too_large`.
struct SubscriptionLimits {
  std::uint64_t bytes = 16 << 20;
  std::uint32_t messages = 16'384;
};

/// A message that waits for a buffer. Decide at any time and from any thread; destroying an
/// undecided offer rejects it. Later messages from its source on its tag complete after it.
class LANDFALL_API Offer {
 public:
  Offer(std::shared_ptr<detail::Core> core, OperationId id, ChannelId channel, Rank source, Tag tag,
        std::uint64_t size, std::uint32_t header);
  Offer(Offer&& other) noexcept = default;
  Offer& operator=(Offer&& other) noexcept;
  ~Offer();

  [[nodiscard]] Rank source() const { return source_; }
  [[nodiscard]] Tag tag() const { return tag_; }
  [[nodiscard]] std::uint64_t size() const { return size_; }
  [[nodiscard]] std::uint32_t header() const { return header_; }

  /// Receives the message. `callback` runs exactly once, with an error if the sender has gone.
  /// `options` are those of a receive, but for `buffer_follows`.
  void accept(MutableBuffer buffer, Callback callback, PostOptions options = {});
  void accept_scatter(std::span<const MutableBuffer> pieces, Callback callback,
                      PostOptions options = {});
  /// Fails the send with `rejected`.
  void reject();

 private:
  std::shared_ptr<detail::Core> core_;
  OperationId id_;
  ChannelId channel_;
  Rank source_;
  Tag tag_;
  std::uint64_t size_;
  std::uint32_t header_;
};

/// Both ends are included.
struct TagRange {
  Tag first = 0;
  Tag last = std::numeric_limits<Tag>::max();
};

/// Handlers run as jobs, so several workers may be inside one at the same time.
using MessageHandler = detail::Handler<Message>;
using OfferHandler = detail::Handler<Offer>;

}  // namespace landfall

#include "landfall/message.hpp"

#include "node/core.hpp"
#include "node/inner_posts.hpp"
#include "os/elapsed_clock.hpp"

namespace landfall {

using protocol::Operation;

Message::Message(std::shared_ptr<detail::Core> core, Operation& operation)
    : core_(std::move(core)), operation_(&operation) {}

Message::Message(Message&& other) noexcept
    : core_(std::move(other.core_)), operation_(std::exchange(other.operation_, nullptr)) {}

Message& Message::operator=(Message&& other) noexcept {
  Message taken(std::move(other));
  std::swap(core_, taken.core_);
  std::swap(operation_, taken.operation_);
  return *this;
}

Message::~Message() {
  if (operation_ == nullptr) return;
  core_->loop.post(
      *operation_, [](Operation& message) { message.engine->standing().release(message); },
      operation_->peer());
}

Rank Message::source() const { return operation_->peer(); }
Tag Message::tag() const { return operation_->tag; }
std::uint32_t Message::header() const { return operation_->header; }
std::span<std::byte> Message::bytes() const { return operation_->pieces.front(); }
Clock::time_point Message::ready_at() const { return operation_->ready_at; }

std::uint32_t detail::session_of(const Message& message) { return message.operation_->epoch; }

Offer::Offer(std::shared_ptr<detail::Core> core, OperationId id, ChannelId channel, Rank source,
             Tag tag, std::uint64_t size, std::uint32_t header)
    : core_(std::move(core)),
      id_(id),
      channel_(channel),
      source_(source),
      tag_(tag),
      size_(size),
      header_(header) {}

Offer& Offer::operator=(Offer&& other) noexcept {
  if (this == &other) return *this;
  std::destroy_at(this);
  std::construct_at(this, std::move(other));
  return *this;
}

Offer::~Offer() { reject(); }

void Offer::accept(MutableBuffer buffer, Callback callback, PostOptions options) {
  accept_scatter({&buffer, 1}, std::move(callback), options);
}

void Offer::accept_scatter(std::span<const MutableBuffer> pieces, Callback callback,
                           PostOptions options) {
  if (id_ == OperationId::none) {
    return core_->refuse(std::move(callback), {.peer = source_, .tag = tag_},
                         ErrorCode::invalid_argument, "the offer has been decided already",
                         Operation::Kind::receive);
  }
  // The callback can destroy this offer and its node before the call returns, so a local offer
  // takes over. Its destructor rejects the message if the receive is refused, or if anything
  // throws.
  Offer taken(core_, std::exchange(id_, OperationId::none), channel_, source_, tag_, size_,
              header_);
  detail::Draft receive = detail::Core::allocate(Operation::Kind::receive, callback);
  detail::address(*receive, channel_, source_, tag_, options);
  receive->posted_at = os::ElapsedClock::now();
  detail::set_buffer(*receive, pieces);
  if (options.buffer_follows) {
    receive->failure =
        protocol::make_cause(ErrorCode::invalid_argument, "an offer is accepted with its buffer");
  }
  if (!taken.core_->validate(receive, /*has_matched=*/true)) return;
  receive->message_id = static_cast<std::uint64_t>(std::exchange(taken.id_, OperationId::none));
  taken.core_->loop.post(
      *receive.release(),
      [](Operation& accepted) {
        accepted.engine->standing().accept(accepted.message_id, accepted);
      },
      taken.source_);
}

void Offer::reject() {
  if (!core_ || id_ == OperationId::none) return;
  const OperationId id = std::exchange(id_, OperationId::none);
  try {
    core_->command([id](protocol::Engine& engine) {
      engine.standing().reject(static_cast<std::uint64_t>(id));
    });
  } catch (const std::bad_alloc&) {
    id_ = id;  // Nothing was posted, so the sender still waits for a decision.
    throw;
  }
}

}  // namespace landfall

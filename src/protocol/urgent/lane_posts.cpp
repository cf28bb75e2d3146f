// What posting threads do in the lane.

#include <limits>

#include "protocol/base/allocation.hpp"
#include "protocol/messaging/copies.hpp"
#include "protocol/peers.hpp"
#include "protocol/urgent/lane.hpp"

namespace landfall::protocol {
namespace {

/// The library's own operations and callbacks, and the program's that run inside a turn, belong on
/// the engine's thread.
bool suits_readers(const Operation& receive) {
  const std::thread::id sleeper = receive.callback.sleeper();
  return !receive.is_inner && !receive.is_in_collective() && !receive.at_once &&
         !receive.is_unattended && !receive.awaits_buffer && sleeper != detail::any_sleeper() &&
         sleeper != detail::no_sleeper();
}

/// Its frame, without the numbers. Empty if it can have none.
std::vector<std::byte> copy_of(const Operation& send) {
  if (send.size > max_urgent_bytes || send.awaits_buffer || send.refusal != ErrorCode::ok)
    return {};
  std::vector<std::byte> frame(sizeof(wire::Frame) + send.size);
  wire::FrameWriter writer(frame);
  const wire::Frame header{.type = wire::FrameType::eager,
                           .channel = send.channel,
                           .tag = send.tag,
                           .id = send.id,
                           .size = send.size,
                           .extra = send.header};
  if (!Copies::add_copy(send, header, 0, writer)) frame.clear();
  return frame;
}

void number(std::span<std::byte> copy, std::uint32_t serial, std::uint16_t distance) {
  auto header = wire::load<wire::Frame>(copy);
  header.priority = static_cast<std::int32_t>(serial);
  header.patient = distance;
  std::ranges::copy(wire::bytes_of(header), copy.begin());
}

}  // namespace

void UrgentLane::declare(ChannelId channel) {
  const Lock lock(mutex_);
  Declared& declared = channels_[channel];
  declared.is_open = false;
  ++declared.reviews_due;
  maybe_urgent_[channel % maybe_urgent_.size()] = true;
}

bool UrgentLane::is_urgent(ChannelId channel) {
  if (!may_be_urgent(channel)) return false;
  const Lock lock(mutex_);
  return channels_.contains(channel);
}

bool UrgentLane::has_operation(std::uint64_t id) {
  const Lock lock(mutex_);
  return by_id_.contains(id);
}

bool UrgentLane::post(Operation& operation, absl::FunctionRef<void()> enqueue, bool may_read) {
  auto ticket = std::make_unique<Ticket>(*this, operation);
  operation.priority = std::numeric_limits<std::int32_t>::max();
  operation.patient = false;
  operation.is_urgent = true;
  return ticket->is_send ? post_send(std::move(ticket), enqueue, may_read)
                         : post_receive(std::move(ticket), enqueue);
}

bool UrgentLane::post_receive(std::unique_ptr<Ticket> ticket, absl::FunctionRef<void()> enqueue) {
  Ticket& receive = *ticket;
  receive.suits_readers = suits_readers(receive.operation);
  const AllocationScope scope(true);  // The tables could not be put back.
  const Lock lock(mutex_);
  by_id_.emplace(receive.id, &receive);
  lines_.find_or_add(receive.key).receives.push_back(receive);
  std::uint8_t& misses = misses_on(receive.key);
  const bool may_have_come = misses > 0;
  if (may_have_come) --misses;
  receive.operation.urgent = std::move(ticket);
  enqueue();
  return may_have_come;
}

bool UrgentLane::post_send(std::unique_ptr<Ticket> ticket, absl::FunctionRef<void()> enqueue,
                           bool may_read) {
  Ticket& send = *ticket;
  // The copy comes first, since the send may complete at any moment after `enqueue`.
  std::vector<std::byte> copy = may_read ? copy_of(send.operation) : std::vector<std::byte>();
  const AllocationScope scope(true);
  Lock lock(mutex_);
  by_id_.emplace(send.id, &send);
  Destination& to = destinations_[send.key.peer];
  if (++to.last_serial == 0) ++to.last_serial;
  send.serial = to.last_serial;
  Chain& chain = chains_.find_or_add(send.key);
  const std::uint32_t distance = chain.count++ > 0 ? send.serial - chain.last_serial : 0;
  chain.last_serial = send.serial;

  // A later session gets its pipe under this lock, and only after the epoch has changed.
  const bool is_outdated =
      send.operation.is_bound && send.operation.epoch != peers_.epoch_of(send.key.peer);
  const bool has_copy = !copy.empty() && !is_outdated && to.pipe && to.pipe->is_open &&
                        distance <= std::numeric_limits<std::uint16_t>::max() &&
                        may_overtake_on(send.key.channel);
  if (has_copy) {
    number(copy, send.serial, distance);
    send.has_copy = send.operation.has_copy = true;
    ++to.copies;
  }
  send.operation.urgent = std::move(ticket);
  enqueue();
  const std::shared_ptr<Pipe> pipe = has_copy ? to.pipe : nullptr;
  lock.unlock();
  const Pipe::Outcome outcome = pipe ? pipe->write(copy) : Pipe::Outcome::dropped;
  if (outcome == Pipe::Outcome::broken) note_breakage(pipe, false);
  return outcome != Pipe::Outcome::written;
}

}  // namespace landfall::protocol

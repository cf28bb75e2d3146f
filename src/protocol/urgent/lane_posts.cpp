// What posting threads do in the lane.

#include <limits>

#include "protocol/base/allocation.hpp"
#include "protocol/messaging/copies.hpp"
#include "protocol/urgent/lane.hpp"

namespace landfall::protocol {
namespace {

/// Left to a writer that may have lost its core. Beyond this, the originals will be there first.
constexpr std::size_t most_waiting_bytes = 4 * max_urgent_bytes;

/// The library's own operations and callbacks, and the program's that run inside a turn, belong on
/// the engine's thread.
bool suits_readers(const Operation& receive) {
  const std::thread::id sleeper = receive.callback.sleeper();
  return !receive.is_inner && !receive.is_in_collective() && !receive.at_once &&
         !receive.awaits_buffer && sleeper != detail::any_sleeper() &&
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

bool UrgentLane::post(Operation& operation, absl::FunctionRef<void()> enqueue) {
  auto ticket = std::make_unique<Ticket>(*this, operation);
  operation.priority = std::numeric_limits<std::int32_t>::max();
  operation.patient = false;
  operation.is_urgent = true;
  return ticket->is_send ? post_send(std::move(ticket), enqueue)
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

bool UrgentLane::post_send(std::unique_ptr<Ticket> ticket, absl::FunctionRef<void()> enqueue) {
  Ticket& send = *ticket;
  // The copy comes first, since the send may complete at any moment after `enqueue`.
  std::vector<std::byte> copy = copy_of(send.operation);
  const AllocationScope scope(true);
  Lock lock(mutex_);
  by_id_.emplace(send.id, &send);
  Destination& to = destinations_[send.key.peer];
  if (++to.last_serial == 0) ++to.last_serial;
  send.serial = to.last_serial;
  Chain& chain = chains_.find_or_add(send.key);
  const std::uint32_t distance = chain.count++ > 0 ? send.serial - chain.last_serial : 0;
  chain.last_serial = send.serial;

  const bool has_copy = !copy.empty() && to.pipe && to.pipe->is_open &&
                        to.pipe->waiting.size() < most_waiting_bytes &&
                        distance <= std::numeric_limits<std::uint16_t>::max() &&
                        may_overtake_on(send.key.channel);
  if (has_copy) {
    number(copy, send.serial, distance);
    send.has_copy = send.operation.has_copy = true;
    ++to.copies;
  }
  send.operation.urgent = std::move(ticket);
  enqueue();
  if (!has_copy) return true;
  if (std::exchange(to.pipe->is_in_use, true)) {
    to.pipe->waiting.insert(to.pipe->waiting.end(), copy.begin(), copy.end());
    return true;
  }
  const std::shared_ptr<Pipe> pipe = to.pipe;
  lock.unlock();
  write(pipe, std::move(copy));
  return true;
}

void UrgentLane::flush(const std::shared_ptr<Pipe>& pipe) {
  Lock lock(mutex_);
  if (!pipe->is_open || std::exchange(pipe->is_in_use, true)) return;
  lock.unlock();
  write(pipe, {});
}

void UrgentLane::write(const std::shared_ptr<Pipe>& pipe, std::vector<std::byte> frames) {
  // Its own task is waiting, so it does only a little for the others.
  constexpr int most_writes = 4;
  Connection& connection = pipe->connection;
  int error = 0;
  for (int n = 1;; ++n) {
    error = connection.write();
    // Copies that find the socket full would come too late to be of use.
    if (error == 0 && !connection.holds_output() && !frames.empty()) {
      error = connection.write(connection.seal(frames));
      pipe->has_written = true;
    }
    frames.clear();
    const Lock lock(mutex_);
    frames.swap(pipe->waiting);
    pipe->is_in_use = error == 0 && !frames.empty() && n < most_writes;
    if (!pipe->is_in_use) break;
  }
  if (error != 0) note_breakage(pipe, false);
}

}  // namespace landfall::protocol

// What the readers do in the lane.

#include <algorithm>
#include <limits>

#include "protocol/urgent/lane.hpp"

namespace landfall::protocol {
namespace {

using Stage = UrgentTicket::Stage;

/// These keep a turn short.
constexpr int most_reads = 3;
constexpr std::size_t bytes_in_a_read = max_urgent_bytes + 1024;
constexpr int most_receives_passed = 1024;

}  // namespace

UrgentLane::Harvest UrgentLane::read(Token token, Scratch& scratch) {
  Harvest harvest;
  Lock lock(mutex_);
  const auto found = incoming_.find(token);
  if (found == incoming_.end() || !found->second->is_open) return harvest;
  const std::shared_ptr<Pipe> pipe = found->second;
  pipe->is_wanted = std::exchange(pipe->has_a_reader, true);
  if (pipe->is_wanted) return harvest;

  Reading reading = Reading::drained;
  for (int n = 0; n < most_reads; ++n) {
    lock.unlock();
    reading = read_once(pipe, scratch, harvest);
    lock.lock();
    harvest.has_more = std::exchange(pipe->is_wanted, false) || reading == Reading::full;
    if (!harvest.has_more || reading >= Reading::broken) break;
  }
  // The worker that the push wakes may take this core, so the pipe is freed before that. Nothing
  // more may be read from one that has lost its place in the stream.
  pipe->has_a_reader = reading >= Reading::broken;
  lock.unlock();
  if (reading >= Reading::broken) note_breakage(pipe, reading == Reading::corrupt);
  return harvest;
}

UrgentLane::Reading UrgentLane::read_once(const std::shared_ptr<Pipe>& pipe, Scratch& scratch,
                                          Harvest& harvest) {
  using Status = wire::Parsed::Status;
  std::span<const std::byte> bytes;
  const Moved moved = pipe->connection.read(scratch, bytes, bytes_in_a_read);
  if (moved.error != 0) return Reading::broken;
  for (;;) {
    const wire::Parsed parsed = wire::parse(bytes, pipe->position);
    if (parsed.status == Status::corrupt ||
        wire::frame_length(bytes) > sizeof(wire::Frame) + max_urgent_bytes)
      return Reading::corrupt;
    if (parsed.status == Status::incomplete) break;
    if (parsed.frame.type != wire::FrameType::eager) return Reading::broken;
    take_copy(pipe, parsed, harvest);
    bytes = bytes.subspan(parsed.length());
  }
  pipe->connection.keep(bytes);
  return moved.bytes == bytes_in_a_read ? Reading::full : Reading::drained;
}

void UrgentLane::take_copy(const std::shared_ptr<Pipe>& pipe, const wire::Parsed& copy,
                           Harvest& harvest) {
  const wire::Frame& frame = copy.frame;
  const Envelope message{.key = {frame.tag, frame.channel, pipe->peer},
                         .id = frame.id,
                         .size = frame.size,
                         .priority = std::numeric_limits<std::int32_t>::max(),
                         .eager = true,
                         .serial = static_cast<std::uint32_t>(frame.priority),
                         .header = frame.extra};
  if (message.serial == 0 || !pipe->read.note_once(message.serial)) return;
  std::shared_ptr<UrgentReport> report = UrgentReport::make();
  Lock lock(mutex_);
  if (!pipe->is_open) return;
  Serials& source = sources_[pipe->peer];
  if (source.has_matched(message.serial)) return;
  const bool is_overtaken = source.is_too_old(message.serial);
  Ticket* const receive = report && !is_overtaken ? receive_for(message, frame.patient) : nullptr;
  if (receive == nullptr) {
    std::uint8_t& misses = misses_on(message.key);
    if (misses < std::numeric_limits<std::uint8_t>::max()) ++misses;
    lock.unlock();
    host_.hurry_engine(pipe->peer);
    if (!is_overtaken)
      leave_to_engine({pipe, message, frame.patient, {copy.payload.begin(), copy.payload.end()}});
    return;
  }
  receive->stage = Stage::filling;
  receive->sources = pipe->peer;
  receive->message = message;
  source.note_match(message.serial);
  news_.push_back(*receive);
  has_news_ = true;
  lock.unlock();
  finish(*receive, copy_into(receive->operation, copy.payload), std::move(report), harvest);
}

void UrgentLane::leave_to_engine(Leftover copy) {
  const std::size_t bytes = copy.bytes();
  {
    const Lock lock(mutex_);
    if (leftover_bytes_ + bytes > Leftover::most_bytes) return;
    leftovers_.push_back(std::move(copy));
    has_news_ = true;
    if (std::exchange(leftover_bytes_, leftover_bytes_ + bytes) > 0) return;
  }
  host_.call_engine();
}

UrgentLane::Ticket* UrgentLane::receive_for(const Envelope& message, std::uint16_t distance) {
  if (!may_readers_push_ || !may_overtake_on(message.key.channel)) return nullptr;
  // The sender says how far back the last message on the tag is, if that may still be unmatched.
  if (distance != 0 && !sources_[message.key.peer].has_matched(message.serial - distance))
    return nullptr;
  Line* const line = lines_.find({message.key.tag, message.key.channel});
  if (line == nullptr) return nullptr;
  int passed = 0;
  for (Ticket& receive : line->receives) {
    if (++passed > most_receives_passed) break;
    if (receive.stage == Stage::reported || !receive.sources.contains(message.key.peer)) continue;
    if (receive.stage != Stage::posted || !receive.suits_readers) break;
    if (!receive.is_run && !receive.sources.is_single() && !is_job_whole_) break;
    const Operation& operation = receive.operation;
    const bool fits = operation.exact_size ? message.size == operation.capacity
                                           : message.size <= operation.capacity;
    return fits ? &receive : nullptr;
  }
  return nullptr;
}

void UrgentLane::finish(Ticket& receive, bool is_good, std::shared_ptr<UrgentReport> report,
                        Harvest& harvest) {
  const auto [ready_at, now] = host_.clocks();
  Lock lock(mutex_);
  if (receive.is_adopted || !is_good || !presence_.has_a_lease(now)) {
    receive.stage = Stage::filled;
    receive.has_bad_buffer = !is_good;
    if (!receive.in_news.is_linked()) news_.push_back(receive);
    has_news_ = true;
    lock.unlock();
    return host_.call_engine();
  }
  const Envelope& message = receive.message;
  Operation& done = report->take_callback_of(receive.operation);
  done.sources = message.key.peer;
  done.size = message.size;
  done.header = message.header;
  done.message_id = message.id;
  done.ready_at = ready_at;
  receive.stage = Stage::reported;
  receive.report = std::move(report);

  // Another reader may have yet to push the ones before it.
  for (const Ticket& each : lines_.find(receive.key)->receives) {
    if (each.report && each.message.key.peer == message.key.peer && !each.report->is_queued() &&
        std::ranges::find(harvest.reports, each.report) == harvest.reports.end()) {
      harvest.reports.push_back(each.report);
      harvest.jobs.push(Job::from(each.report->job()));
    }
    if (&each == &receive) break;
  }
}

void UrgentLane::note_pushed(const Harvest& harvest, bool were_queued) {
  if (were_queued) {
    for (const auto& report : harvest.reports) report->note_queued();
    return;
  }
  {
    const Lock lock(mutex_);
    may_readers_push_ = false;
  }
  host_.call_engine();
}

}  // namespace landfall::protocol

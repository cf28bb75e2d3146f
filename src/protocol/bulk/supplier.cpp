// The Supplier's messages and streams: taking grants, writing and closing.

#include "protocol/bulk/supplier.hpp"

#include <algorithm>
#include <array>
#include <cerrno>

namespace landfall::protocol {
namespace {

using Payload = Chunk::Payload;

/// A grant is answered after this long whatever the window says, so that a bad path shows in time.
constexpr unsigned max_ticks_waited = 3;
/// After a fault, the receiver gives a new stream only five ticks. On a full link TCP needs over
/// two of those to repeat a packet, and a longer wait here would make every such attempt fail.
constexpr unsigned max_ticks_for_a_first_chunk = 1;

constexpr std::array<std::byte, filler_bytes> zeros{};

/// What each chunk's header says for the receiver's window.
struct Report {
  Duration round_trip{};
  Duration wait{};
  std::uint32_t rivals = 0;
  std::uint16_t flows = 0;
  bool is_crowded = false;
  bool is_shared = false;
};

/// Checksums each new chunk, which also brings it into cache for the kernel's copy.
Moved write_run(Connection& connection, const ChunkRun& run, const Report& report) {
  for (Chunk* chunk : run.chunks()) {
    if (chunk->header.type == wire::FrameType::chunk) continue;
    if (!chunk->take_checksum()) return {.error = EFAULT};
    chunk->header = {.type = wire::FrameType::chunk,
                     .code = chunk->header.code,
                     .patient = static_cast<std::uint16_t>(
                         report.flows | (report.is_crowded ? wire::crowded_sender : 0) |
                         (report.is_shared ? wire::shared_sender : 0)),
                     .channel = static_cast<std::uint32_t>(report.round_trip / 1us),
                     .tag = chunk->offset,
                     .id = chunk->header.id,
                     .size = chunk->size,
                     .priority = static_cast<std::int32_t>(report.wait / 1us),
                     .extra = report.rivals,
                     .payload_checksum = chunk->checksum};
    connection.seal(chunk->header);
  }
  const Moved moved = connection.socket().write(run.unmoved_memory(zeros));
  std::uint64_t left = moved.bytes;
  for (Chunk* chunk : run.chunks()) left -= chunk->advance(left);
  return moved;
}

}  // namespace

bool Supplier::SupplyStream::must_close() {
  const auto is_withdrawn = [](const Chunk& chunk) {
    return chunk.transfer != nullptr && chunk.transfer->ending;
  };
  return doomed ||
         (std::exchange(lost_a_message, false) && std::ranges::any_of(chunks, is_withdrawn));
}

unsigned Supplier::SupplyStream::most_ticks_waited() const {
  return chunks_done == 0 && admitted == 0 ? max_ticks_for_a_first_chunk : max_ticks_waited;
}

bool Supplier::SupplyStream::goes_before(const SupplyStream& other) const {
  return urgency.outranks(other.urgency) && receiver->share.counted_flights > 0;
}

Duration Supplier::SupplyStream::least_round_trip_nearby() const {
  Duration least = own_round_trip;
  for (const SupplyStream* other : receiver->streams) {
    if (other->own_round_trip > Duration::zero()) least = std::min(least, other->own_round_trip);
  }
  return least;
}

void Supplier::expose(const Transfer& transfer) {
  Exposure& exposure = exposed_.find_or_add({transfer.message_id});
  static_cast<Transfer&>(exposure) = transfer;
  exposure.round.reset();
  exposure.withdrawn_pieces = 0;
  exposure.owes_pieces = false;
}

bool Supplier::Exposure::has_withdrawn(std::uint64_t offset, std::uint64_t size) const {
  return ending || (withdrawn_pieces != 0 &&
                    (operation->bundle->members_in(offset, size) & withdrawn_pieces) != 0);
}

void Supplier::withdraw_pieces(std::uint64_t message_id, std::uint64_t pieces) {
  Exposure& exposure = *exposed_.find({message_id});
  exposure.withdrawn_pieces |= pieces;
  exposure.owes_pieces = true;
  release_if_done(exposure);
}

void Supplier::withdraw(std::uint64_t message_id) {
  Transfer& transfer = *exposed_.find({message_id});
  transfer.ending = true;
  const auto receiver = receivers_.find(transfer.peer);
  if (receiver != receivers_.end() && transfer.users > 0) {
    ++transfer.users;  // Keeps it while its streams close.
    const auto streams = receiver->second.streams;
    for (SupplyStream* stream : streams) {
      if (stream->in_use) {
        // A confirmation can overtake the return of the write that earned it.
        stream->lost_a_message = true;
      } else if (stream->carries(transfer)) {
        close(*stream);
      }
    }
    --transfer.users;
  }
  release_if_done(transfer);
}

void Supplier::let_go_of(Chunk& chunk) {
  Transfer* const transfer = std::exchange(chunk.transfer, nullptr);
  if (transfer == nullptr) return;
  --transfer->users;
  release_if_done(*transfer);
}

void Supplier::release_if_done(Transfer& transfer) {
  if (transfer.users > transfer.detached_checks) return;
  auto& exposure = static_cast<Exposure&>(transfer);
  Operation* const operation = transfer.operation;
  if (transfer.ending && transfer.users == 0) {
    exposed_.erase(exposure);
    host_.give_back(*operation,
                    [operation](BulkClient& engine) { engine.handle_released(*operation); });
  } else if (exposure.owes_pieces || (transfer.ending && operation->is_bundle)) {
    const Bundle::Mask withdrawn = transfer.ending ? ~Bundle::Mask{0} : exposure.withdrawn_pieces;
    const Bundle::Mask held = pages_.held_members_of(transfer);
    exposure.owes_pieces = (withdrawn & held) != 0;
    host_.tell_engine([operation, pieces = withdrawn & ~held](BulkClient& engine) {
      engine.handle_pieces_released(*operation, pieces);
    });
  }
}

void Supplier::forget(Rank peer) {
  if (!receivers_.contains(peer)) return;
  const auto streams = receivers_[peer].streams;
  for (SupplyStream* stream : streams) close(*stream);
  receivers_.erase(peer);
}

void Supplier::add_stream(Rank peer, std::unique_ptr<Connection> connection) {
  shed_streams(1);
  Receiver& receiver = receivers_[peer];

  connection->move_to(dealer_.choose(receiver.streams));
  SupplyStream& stream = streams_[connection->token()];
  stream.connection = std::move(connection);
  stream.peer = peer;
  stream.receiver = &receiver;
  receiver.streams.push_back(&stream);
}

/// Short of sockets, receivers take turns: idle streams go first, then any that have been served.
/// Breaking off a stream's first chunk would look like a fault of the path.
void Supplier::shed_streams(std::size_t room) {
  while (streams_.size() + room > most_streams(config_)) {
    SupplyStream* victim = nullptr;
    for (auto& [token, stream] : streams_) {
      const bool is_unused = stream.chunks.empty() && stream.quiet_ticks > max_ticks_waited;
      if (stream.in_use || (stream.chunks_done == 0 && !is_unused)) continue;
      if (victim == nullptr || (stream.chunks.empty() && !victim->chunks.empty())) victim = &stream;
    }
    if (victim == nullptr) return;
    if (victim->chunks.empty()) victim->connection->hang_up();  // A grant may be on its way.
    close(*victim);
  }
}

void Supplier::handle_socket(Token token, bool readable, bool writable) {
  const auto found = streams_.find(token);
  if (found == streams_.end()) return;
  SupplyStream& stream = found->second;
  if (stream.is_busy()) return;  // With a mover that has been replaced.
  if (writable) {
    stream.blocked = false;
    requeue(stream);
  }
  if (readable) read_grants(stream);
}

void Supplier::read_grants(SupplyStream& stream) {
  std::array<std::byte, 128 * sizeof(wire::Frame)> scratch;
  std::span<const std::byte> bytes;
  const Moved moved =
      move_unlocked(host_, stream, 0, [&] { return stream.connection->read(scratch, bytes); });

  bool sound = moved.error == 0 && !stream.must_close();
  const Time now = host_.clock();
  for (; sound && bytes.size() >= sizeof(wire::Frame); bytes = bytes.subspan(sizeof(wire::Frame))) {
    sound = take(stream, wire::load<wire::Frame>(bytes), now);
  }
  if (!sound) return close(stream);
  stream.connection->keep(bytes);
  stream.quiet_ticks = 0;
  recount(*stream.receiver);
  if (!stream.receiver->is_busy) stream.receiver->pacing.note_pause();
  requeue(stream);
}

/// Follows every change to the receiver's chunks.
void Supplier::recount(Receiver& receiver) {
  const bool is_busy = std::ranges::any_of(
      receiver.streams, [](const SupplyStream* each) { return !each->chunks.empty(); });
  if (std::exchange(receiver.is_busy, is_busy) != is_busy)
    is_busy ? ++busy_receivers_ : --busy_receivers_;
}

bool Supplier::take(SupplyStream& stream, const wire::Frame& frame, Time now) {
  const std::uint32_t arrived = frame.extra - stream.chunks_done;
  if (!stream.connection->verify(frame) || arrived > stream.written) return false;
  for (std::uint32_t i = 0; i < arrived; ++i) {
    window_.arrive(stream.chunks.front().flight, now);
    stream.chunks.pop_front();
  }
  if (arrived > 0) stream.receiver->has_moved = true;
  stream.chunks_done += arrived;
  stream.written -= arrived;
  stream.admitted -= arrived;
  if (frame.type == wire::FrameType::receipt) return true;

  if (frame.type != wire::FrameType::grant || frame.size > wire::long_chunk_bytes ||
      stream.chunks.size() >= max_chunks_per_stream) {
    return false;
  }
  // The receiver hears of a withdrawn message from the engine, and until then it gets filler.
  Exposure* const found = exposed_.find({frame.id});
  Exposure* const transfer =
      found == nullptr || found->has_withdrawn(frame.tag, frame.size) ? nullptr : found;
  const std::uint64_t message_bytes = transfer != nullptr ? transfer->operation->size : 0;
  if (transfer != nullptr && (transfer->peer != stream.peer || frame.tag > message_bytes ||
                              frame.size > message_bytes - frame.tag)) {
    return false;
  }
  // Until a message is asked for, it may have no receive, and must not use up its peer's turns.
  if (transfer != nullptr && !transfer->round) {
    transfer->round = rounds_.enter(transfer->peer, transfer->operation->priority, message_bytes);
  }
  stream.receiver->share.rivals = frame.channel;
  stream.holding = wire::Holding{frame.patient};
  Chunk& chunk = stream.chunks.emplace_back();
  chunk.transfer = transfer;
  chunk.header.id = frame.id;
  chunk.offset = frame.tag;
  chunk.size = frame.size;
  chunk.urgency = {.negated_priority = -std::int64_t{frame.priority},
                   .size_class = std::max<unsigned>(
                       size_class_of(std::max(message_bytes, frame.size)),
                       transfer != nullptr ? transfer->operation->least_size_class : 0),
                   .round = transfer != nullptr ? *transfer->round : 0,
                   .distance = stream.peer - config_.rank};
  if (transfer != nullptr) ++transfer->users;
  auto& least = stream.least_urgencies;
  while (!least.empty() && chunk.urgency < least.back()) least.pop_back();
  least.push_back(chunk.urgency);
  return true;
}

void Supplier::requeue(SupplyStream& stream) {
  // A socket that holds whole chunks goes on using the link after the write.
  const bool is_deep = stream.is_on_short_path() && stream.held_limit_bytes == 0;
  if (stream.admitted == (is_deep ? 0 : stream.written)) {
    stream.active.unlink();
  } else if (!stream.active.is_linked()) {
    active_.push_back(stream);
  }
  if (stream.written == stream.admitted || stream.blocked || stream.yielding) {
    stream.writing.unlink();
  } else if (!stream.writing.is_linked()) {
    writing_.push_back(stream);
  }
  if (!stream.least_urgencies.empty() && stream.urgency != stream.least_urgencies.front()) {
    stream.waiting_by_urgency.unlink();
    stream.urgency = stream.least_urgencies.front();
  }
  if (stream.admitted == stream.chunks.size()) {
    stream.waiting.unlink();
    stream.waiting_by_urgency.unlink();
    return;
  }
  if (stream.ticks_waited + 1 >= stream.most_ticks_waited() && !stream.due.is_linked())
    due_.push_back(stream);
  if (!stream.waiting.is_linked()) waiting_.push_back(stream);
  if (!stream.waiting_by_urgency.is_linked()) waiting_by_urgency_.insert(stream);
}

/// False if the stream is no longer the caller's. Filler says why it is, and holds no buffer.
bool Supplier::check_pages(SupplyStream& stream, const ChunkRun& run) {
  if (!pages_.check(stream, run, [this](Transfer& transfer) { release_if_done(transfer); })) {
    return false;
  }
  for (Chunk* chunk : run.chunks()) {
    if (chunk->payload != Payload::filler || chunk->header.code != ErrorCode::ok) continue;
    const bool is_bad =
        chunk->transfer != nullptr && chunk->transfer->bad_buffer != BadBuffer::none;
    chunk->header.code = is_bad ? ErrorCode::invalid_argument : ErrorCode::no_room;
    let_go_of(*chunk);
  }
  return true;
}

bool Supplier::write_some(LoopIndex loop) {
  const auto found = std::ranges::find_if(writing_, [loop](const SupplyStream& stream) {
    return stream.connection->loop() == loop && !stream.is_busy();
  });
  if (found == writing_.end()) return false;
  SupplyStream& stream = *found;

  const Time now = host_.clock();
  if (yields_until(stream, now) > now) {
    stream.yielding = true;
    stream.connection->await_writable(false);
    requeue(stream);
    return true;
  }

  const ChunkRun run(stream.chunks, stream.written, stream.admitted);
  if (!check_pages(stream, run)) return true;
  tune(stream, now);
  const std::uint16_t flows =
      window_.choose_flows(stream.receiver->share, stream.receiver->streams.size());
  // A receiver would take a queue of this rank's other chunks for another program's, and add to it.
  const bool is_alone = stream.receiver->share.flights == window_.flights();
  const Report report{.round_trip = stream.round_trip,
                      .wait = is_alone ? stream.wait : Duration{},
                      .rivals = rivals_of(stream),
                      .flows = flows,
                      .is_crowded = host_.is_crowded(now),
                      .is_shared = !is_alone || !waits_only(stream.peer)};
  window_.note_late_movers(report.is_crowded);
  const Moved moved = move_unlocked(host_, stream, stream.written + run.chunks().size(),
                                    [&] { return write_run(*stream.connection, run, report); });
  note_written(stream, moved.bytes, now);

  for (Chunk* chunk : run.chunks()) {
    if (chunk->bytes_to_move() > 0) break;
    ++stream.written;
    chunk->end_in_stream = stream.written_bytes += chunk->moved_bytes;
    if (stream.least_urgencies.front() == chunk->urgency) stream.least_urgencies.pop_front();
    let_go_of(*chunk);
  }
  // After EFAULT, the chunk's next check will find the bad page.
  stream.short_of_memory = is_local_error(moved.error) && moved.error != EFAULT;
  if ((moved.error != 0 && !stream.short_of_memory) || stream.must_close()) {
    close(stream);
    return true;
  }
  stream.blocked = run.chunks().back()->bytes_to_move() > 0;
  if (stream.blocked || stream.written == stream.admitted)
    stream.connection->await_writable(stream.blocked && !stream.short_of_memory);
  stream.writing.unlink();
  requeue(stream);
  return true;
}

void Supplier::close(SupplyStream& stream) {
  if (!std::exchange(stream.doomed, true)) {
    for (Chunk& chunk : stream.chunks) window_.abandon(chunk.flight);
    stream.waiting.unlink();
    stream.waiting_by_urgency.unlink();
    stream.due.unlink();
    stream.writing.unlink();
    stream.active.unlink();
    pages_.detach(stream);
    Receiver& receiver = *std::exchange(stream.receiver, nullptr);
    receiver.streams.erase(std::ranges::find(receiver.streams, &stream));
    recount(receiver);
  }
  for (; stream.chunks.size() > stream.chunks_in_use; stream.chunks.pop_back()) {
    let_go_of(stream.chunks.back());
  }
  if (!stream.in_use) streams_.erase(stream.connection->token());
}

void Supplier::detach_slow_checks() {
  pages_.handle_tick([](Transfer&) {});
}

void Supplier::handle_tick() {
  detach_slow_checks();
  shed_streams(0);
  for (auto next = streams_.begin(); next != streams_.end();) examine((next++)->second);
  for (auto next = receivers_.begin(); next != receivers_.end();) {
    Receiver& receiver = next->second;
    if (std::exchange(receiver.has_moved, false))
      host_.tell_engine([peer = next->first](BulkClient& engine) { engine.note_bulk_moved(peer); });
    next = receiver.streams.empty() ? receivers_.erase(next) : std::next(next);
  }
}

void Supplier::examine(SupplyStream& stream) {
  if (stream.in_use && stream.abandon_if_held_up(host_)) return close(stream);
  if (stream.doomed) return;

  // Behind a queue of many seconds no receipt gets through, and only TCP shows the flow. A single
  // burst shows nothing, since a relay or a stopped process's kernel takes one too.
  if (stream.admitted > 0 && !stream.in_use) {
    const std::uint64_t bytes = stream.connection->socket().acknowledged_bytes();
    if (std::exchange(stream.acknowledged_bytes, bytes) != bytes &&
        ++stream.ticks_acknowledged > 3) {
      stream.quiet_ticks = 0;
      stream.receiver->has_moved = true;
    }
  }
  if (std::exchange(stream.short_of_memory, false)) {
    stream.quiet_ticks = 0;
    stream.blocked = false;
    requeue_and_wake(stream, control_loop);
  }
  if (++stream.quiet_ticks > 2 * config_.retire_after() / config_.pace()) {
    close(stream);  // The receiver gave this one up long ago, and its close did not get through.
  } else if (stream.waiting.is_linked()) {
    ++stream.ticks_waited >= stream.most_ticks_waited()
        ? admit_chunk(stream, host_.clock(), control_loop)
        : requeue(stream);
  }
}

}  // namespace landfall::protocol

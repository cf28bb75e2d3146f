#include "protocol/bulk/page_checker.hpp"

#include <cassert>

namespace landfall::protocol {
namespace {

using Payload = Chunk::Payload;

/// A copy of where a chunk lies, since its stream may close during the check.
using Memory = absl::InlinedVector<iovec, 1>;

Memory memory_of(const Chunk& chunk) {
  Memory memory;
  for_each_slice(*chunk.transfer->operation, chunk.offset, chunk.size,
                 [&](auto slice) { memory.push_back(iovec_of(slice)); });
  return memory;
}

bool has_available_buffer(const Chunk& chunk) {
  return chunk.transfer != nullptr && chunk.transfer->is_available();
}

}  // namespace

bool PageChecker::check(Stream& stream, const ChunkRun& run, Visit on_change) {
  assert(!stream.is_busy());
  PageCheck check{.stream = &stream, .loop = stream.connection->loop()};
  absl::InlinedVector<Memory, 16> memories;
  for (Chunk* chunk : run.chunks()) {
    if (chunk->payload != Payload::undecided) continue;
    if (has_available_buffer(*chunk)) {
      check.chunks.push_back(chunk);
      memories.push_back(memory_of(*chunk));
    } else {
      chunk->payload = Payload::filler;
    }
  }
  if (memories.empty()) return true;

  blocking_.push_back(check);
  stream.page_check = &check;
  absl::InlinedVector<bool, 16> are_usable;
  host_.unlocked([&] {
    for (int at = 0;; ++at) {
      are_usable.push_back(host_.touch_pages(memories[at], access_));
      if (at + 1 == std::ssize(memories) || !check.position.compare_exchange_strong(at, at + 1)) {
        return;
      }
    }
  });
  if (check.stream == nullptr) {
    --check.held->detached_checks;
    --check.held->users;
    on_change(*check.held);
    return false;
  }
  stream.page_check = nullptr;

  for (std::size_t i = 0; i < check.chunks.size(); ++i) {
    Chunk& chunk = *check.chunks[i];
    if (!are_usable[i]) {
      chunk.transfer->bad_buffer =
          access_ == Access::read ? BadBuffer::senders : BadBuffer::receivers;
      on_change(*chunk.transfer);
    }
    chunk.payload = has_available_buffer(chunk) ? Payload::buffer : Payload::filler;
  }
  return true;
}

void PageChecker::detach(Stream& stream) {
  PageCheck* const check = std::exchange(stream.page_check, nullptr);
  if (check == nullptr) return;
  check->stream = nullptr;
  check->held = check->chunks[check->position.exchange(PageCheck::stopped)]->transfer;
  ++check->held->users;
  ++check->held->detached_checks;
}

void PageChecker::handle_tick(Visit on_held_up) {
  constexpr unsigned most_ticks = 2;  // The first may come at once.
  for (auto next = blocking_.begin(); next != blocking_.end();) {
    PageCheck& check = *next++;
    if (++check.ticks < most_ticks || !host_.replace_mover(check.loop)) continue;
    check.hook.unlink();
    if (check.stream != nullptr) detach(*check.stream);
    on_held_up(*check.held);
  }
}

}  // namespace landfall::protocol

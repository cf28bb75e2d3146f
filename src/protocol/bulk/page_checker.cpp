#include "protocol/bulk/page_checker.hpp"

#include <cassert>

namespace landfall::protocol {
namespace {

using Payload = Chunk::Payload;

/// Null unless the transfer is the whole of one.
const Bundle* sent_bundle_of(const Transfer& transfer) {
  const Operation& operation = *transfer.operation;
  return operation.kind == Operation::Kind::send && operation.is_bundle ? operation.bundle
                                                                        : nullptr;
}

void add_steps(PageCheck& check, Chunk& chunk) {
  const Bundle* const bundle = sent_bundle_of(*chunk.transfer);
  Bundle::Mask members = bundle != nullptr ? bundle->members_in(chunk.offset, chunk.size) : 0;
  if (members == 0 || chunk.size == 0) check.steps.push_back({&chunk});
  for_each_slice(*chunk.transfer->operation, chunk.offset, chunk.size, [&](auto slice) {
    if (members != 0) check.steps.push_back({&chunk, members & -members});
    members &= members - 1;
    check.steps.back().memory.push_back(iovec_of(slice));
  });
}

}  // namespace

Bundle::Mask PageChecker::held_members_of(const Transfer& transfer) const {
  if (transfer.detached_checks == 0) return 0;
  Bundle::Mask members = 0;
  for (const PageCheck& check : running_) {
    if (check.held == &transfer) members |= check.held_member;
  }
  return members;
}

bool PageChecker::has_available_buffer(const Chunk& chunk) const {
  if (chunk.transfer == nullptr || chunk.transfer->ending) return false;
  if (chunk.transfer->is_available()) return true;
  const Bundle* const bundle = sent_bundle_of(*chunk.transfer);
  return bundle != nullptr &&
         (bundle->members_in(chunk.offset, chunk.size) & held_members_of(*chunk.transfer)) == 0;
}

bool PageChecker::check(Stream& stream, const ChunkRun& run, Visit on_change) {
  assert(!stream.is_busy());
  PageCheck check{.stream = &stream, .loop = stream.connection->loop()};
  for (Chunk* chunk : run.chunks()) {
    if (chunk->payload != Payload::undecided) continue;
    if (has_available_buffer(*chunk)) {
      add_steps(check, *chunk);
    } else {
      chunk->payload = Payload::filler;
    }
  }
  if (check.steps.empty()) return true;

  blocking_.push_back(check);
  running_.push_back(check);
  stream.page_check = &check;
  host_.unlocked([&] {
    for (int at = 0;; ++at) {
      check.steps[at].is_usable = host_.touch_pages(check.steps[at].memory, access_);
      if (at + 1 == std::ssize(check.steps) ||
          !check.position.compare_exchange_strong(at, at + 1)) {
        return;
      }
    }
  });
  check.running.unlink();
  if (check.stream == nullptr) {
    --check.held->detached_checks;
    --check.held->users;
    on_change(*check.held);
    return false;
  }
  stream.page_check = nullptr;

  for (const PageCheck::Step& step : check.steps) {
    Chunk& chunk = *step.chunk;
    if (!step.is_usable && sent_bundle_of(*chunk.transfer) != nullptr) {
      // The other members may be sound, and the receiver goes on to ask for each alone.
      chunk.payload = Payload::filler;
      chunk.header.code = ErrorCode::invalid_argument;
    } else if (!step.is_usable) {
      chunk.transfer->bad_buffer =
          access_ == Access::read ? BadBuffer::senders : BadBuffer::receivers;
      on_change(*chunk.transfer);
    }
    if (chunk.payload == Payload::undecided)
      chunk.payload = has_available_buffer(chunk) ? Payload::buffer : Payload::filler;
  }
  return true;
}

void PageChecker::detach(Stream& stream) {
  PageCheck* const check = std::exchange(stream.page_check, nullptr);
  if (check == nullptr) return;
  check->stream = nullptr;
  const PageCheck::Step& step = check->steps[check->position.exchange(PageCheck::stopped)];
  check->held = step.chunk->transfer;
  check->held_member = step.member;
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

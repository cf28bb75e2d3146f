#include "protocol/bulk/page_checker.hpp"

#include <bit>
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
  check.steps.reserve(check.steps.size() + std::popcount(members));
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

bool PageChecker::check(Stream& stream, const ChunkRun& run, const Visit& on_change) {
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
  for (PageCheck::Step& step : check.steps)
    step.may_go_aside = may_set_aside(*step.chunk->transfer);

  blocking_.push_back(check);
  running_.push_back(check);
  stream.page_check = &check;
  host_.unlocked([&] {
    for (int at = 0;; ++at) {
      PageCheck::Step& step = check.steps[at];
      step.goes_aside = step.may_go_aside && !host_.is_resident(step.memory);
      step.is_usable =
          !step.goes_aside && (step.is_member() ? host_.touch_member(step.memory, access_)
                                                : host_.touch_pages(step.memory, access_));
      if (at + 1 == std::ssize(check.steps) ||
          !check.position.compare_exchange_strong(at, at + 1)) {
        return;
      }
    }
  });
  check.running.unlink();
  if (check.stream == nullptr) {
    let_go(check, on_change);
    return false;
  }
  stream.page_check = nullptr;

  for (const PageCheck::Step& step : check.steps) {
    Chunk& chunk = *step.chunk;
    if (step.goes_aside) {
      chunk.payload = Payload::filler;
      if (has_available_buffer(chunk)) set_aside(step, check.loop, on_change);
    } else if (!step.is_usable && sent_bundle_of(*chunk.transfer) != nullptr) {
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
  hold(*check, check->steps[check->position.exchange(PageCheck::stopped)]);
}

void PageChecker::hold(PageCheck& check, const PageCheck::Step& step) {
  check.held = step.chunk->transfer;
  check.held_member = step.member;
  ++check.held->users;
  ++check.held->detached_checks;
  ++held_;
}

void PageChecker::let_go(const PageCheck& check, const Visit& on_change) {
  --held_;
  --check.held->detached_checks;
  --check.held->users;
  on_change(*check.held);
}

/// Asking what is resident needs the address space, which some faults hold. Starting a thread needs
/// it too, so several replacements show that these faults do not. Faults that end before a
/// replacement add up all the same, and cannot hold it for long.
bool PageChecker::may_set_aside(const Transfer& transfer) const {
  constexpr std::size_t fewest_held = 8;
  constexpr std::size_t most_held = 1000;
  return (held_ >= fewest_held || host_.are_faults_slow()) && held_ < most_held &&
         !transfer.was_set_aside && !transfer.operation->is_bundle;
}

void PageChecker::set_aside(const PageCheck::Step& step, LoopIndex loop, const Visit& on_change) {
  PageCheck& check = aside_.emplace_back();
  check.loop = loop;
  check.steps.push_back({.memory = step.memory});
  hold(check, step);
  check.held->was_set_aside = true;
  on_change(*check.held);
  ask_for_a_thread(on_change);
}

/// One at a time, or the copiers' requests would wait behind them all.
void PageChecker::ask_for_a_thread(const Visit& on_change) {
  if (aside_.empty() || std::exchange(has_asked_, true)) return;
  host_.run_aside([this, on_change] { check_aside(on_change); });
}

/// It takes from both ends in turn, since a fresh buffer is not resident either, and yet is quick.
/// A bad page is left for the chunk's next check to find.
void PageChecker::check_aside(const Visit& on_change) {
  has_asked_ = false;
  while (!aside_.empty()) {
    takes_oldest_ = !takes_oldest_;
    std::list<PageCheck> taken;
    taken.splice(taken.end(), aside_, takes_oldest_ ? aside_.begin() : std::prev(aside_.end()));
    const PageCheck& check = taken.front();
    if (!check.held->ending) {
      ask_for_a_thread(on_change);
      host_.unlocked([&] { host_.touch_pages(check.steps.front().memory, access_); });
    }
    let_go(check, on_change);
    host_.wake(check.loop);
  }
}

void PageChecker::handle_tick(const Visit& on_held_up) {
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

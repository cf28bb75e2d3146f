#include "bench/fat/chains.hpp"

#include <array>

#include <fmt/format.h>

#include "common/pattern.hpp"
#include "common/random.hpp"

namespace landfall::bench::fat {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t page_bytes = 4096;
/// The longest that reading or writing a page takes when no other thread has the core.
constexpr std::chrono::nanoseconds page_time = 2us;
constexpr SlotIndex one_slot_in = 8;

/// Calls `visit` with each page of the block after its label, and the key of that page's pattern.
void for_each_page(std::span<std::byte> block, const Label& label, replay::TaskClock& clock,
                   const auto& visit) {
  std::uint64_t key = common::mix(label.slot << 32 | label.round);
  for (block = block.subspan(sizeof label); !block.empty(); ++key) {
    const std::span<std::byte> page = block.first(std::min(block.size(), page_bytes));
    visit(page, key);
    block = block.subspan(page.size());
    clock.end_step(page_time);
  }
}

}  // namespace

Chains::Chains(Session& session)
    : session_(session),
      layout_(session.parameters()),
      progress_(layout_.chains.size()),
      running_(layout_.chains.size()) {
  for (const Slot& slot : layout_.slots) buffers_.emplace_back(slot.bytes);
  for (std::size_t chain = 0; chain < layout_.chains.size(); ++chain) {
    chain_of_slot_.insert(chain_of_slot_.end(), layout_.chains[chain].inputs * layout_.steps_ahead,
                          chain);
  }
}

void Chains::prepare(Courier& courier) {
  courier_ = &courier;
  for (SlotIndex slot = 0; slot < layout_.slots.size(); ++slot) courier.expect(slot);
}

void Chains::start(std::int64_t from_ns, std::int64_t until_ns) {
  from_ns_ = from_ns;
  until_ns_ = until_ns;
  for (std::size_t chain = 0; chain < progress_.size(); ++chain) {
    session_.submit([this, chain] {
      replay::TaskClock clock;
      send_outputs(chain, clock);
    });
  }
}

void Chains::arrived(SlotIndex slot, Clock::time_point ready_at) {
  if (slot % one_slot_in == 0 && is_counted(session_.ns(ready_at))) {
    if (const Label label = Label::of(buffers_[slot]); label.echoed_ns != 0) {
      for (const auto ns :
           {label.echoed_ns - label.sent_ns, session_.ns(ready_at) - label.echoed_ns})
        own_tally().waits_us.push_back(static_cast<double>(ns) / 1e3);
    }
  }
  const std::size_t chain = chain_of_slot_[slot];
  if (--progress_[chain].missing == 0) run_task(chain);
}

void Chains::run_task(std::size_t chain) {
  const Layout::Chain& shape = layout_.chains[chain];
  const std::uint64_t step = progress_[chain].step++;
  replay::TaskClock clock;
  std::uint64_t bytes = 0;
  for (unsigned input = 0; input < shape.inputs; ++input) {
    const SlotIndex slot = layout_.slot_of(shape, input, step);
    check(slot, clock);
    bytes += layout_.slots[slot].bytes;
    ++layout_.slots[slot].round;
  }
  const std::int64_t now_ns = session_.now_ns();
  if (now_ns >= until_ns_) return running_.arrive();
  if (is_counted(now_ns)) {
    own_tally().blocks += shape.inputs;
    own_tally().bytes += bytes;
  }
  send_outputs(chain, clock);
}

void Chains::send_outputs(std::size_t chain, replay::TaskClock& clock) {
  const Layout::Chain& shape = layout_.chains[chain];
  const std::uint64_t step = progress_[chain].step;
  std::array<Outgoing, Layout::most_inputs> outputs;
  for (unsigned input = 0; input < shape.inputs; ++input) {
    outputs[input] = make(layout_.slot_of(shape, input, step), clock);
  }
  if (step > 0) {
    clock.spin_until(std::chrono::microseconds(session_.parameters().work_us),
                     [] { return false; });
    if (is_counted(session_.now_ns())) own_tally().work += clock.used();
  }

  progress_[chain].missing = shape.inputs;
  for (unsigned input = 0; input < shape.inputs; ++input) {
    if (step > 0) courier_->expect(layout_.slot_of(shape, input, step - 1));
    Label label = Label::of(outputs[input].bytes());
    label.sent_ns = session_.now_ns();
    label.put_on(outputs[input].bytes());
    courier_->send(label.slot, std::move(outputs[input]));
  }
  courier_->between_tasks();
}

void Chains::check(SlotIndex slot, replay::TaskClock& clock) {
  const Label label = Label::of(buffers_[slot]);
  bool is_right = label.slot == slot && label.round == layout_.slots[slot].round;
  for_each_page(buffers_[slot], label, clock, [&](std::span<std::byte> page, std::uint64_t key) {
    is_right &= common::is_pattern(page, key);
  });
  if (is_right) return;
  give_up(fmt::format("the echo from rank {} is not the block that it was sent",
                      layout_.slots[slot].neighbour));
}

Outgoing Chains::make(SlotIndex slot, replay::TaskClock& clock) const {
  Outgoing block(layout_.slots[slot].bytes, layout_.largest_bytes);
  const Label label{.slot = slot, .round = layout_.slots[slot].round};
  label.put_on(block.bytes());
  for_each_page(block.bytes(), label, clock, common::fill_pattern);
  return block;
}

Chains::Tally& Chains::own_tally() {
  // A process runs one case, so it never has a second `Chains`.
  thread_local Tally* own = nullptr;
  if (own == nullptr) {
    const std::lock_guard lock(mutex_);
    own = &tallies_.emplace_back();
  }
  return *own;
}

Chains::Tally Chains::finish() {
  running_.wait();
  const std::lock_guard lock(mutex_);
  Tally sum;
  for (const Tally& tally : tallies_) {
    sum.blocks += tally.blocks;
    sum.bytes += tally.bytes;
    sum.work += tally.work;
    sum.waits_us.insert(sum.waits_us.end(), tally.waits_us.begin(), tally.waits_us.end());
  }
  return sum;
}

}  // namespace landfall::bench::fat

#include "bench/harness/broadcast_trees.hpp"

#include <algorithm>
#include <bit>
#include <mutex>
#include <set>

namespace landfall::bench {
namespace {

/// The owner has seat 0.
std::size_t parent_of(std::size_t seat, std::string_view shape) {
  if (shape == "direct") return 0;
  return shape == "chain" ? seat - 1 : seat - std::bit_floor(seat);
}

/// Runs the callback of a receive once all the sends that pass its block on have ended.
struct Forwarding {
  Forwarding(Completion received, Callback then)
      : result(std::move(received)), callback(std::move(then)) {}
  Forwarding(const Forwarding&) = delete;

  void note(const Completion& sent) {
    std::unique_lock lock(mutex);
    if (!sent.ok()) result.error = sent.error;
    if (--sends_left > 0) return;
    lock.unlock();
    callback(std::move(result));
  }

  std::mutex mutex;
  std::size_t sends_left = 0;
  Completion result;
  Callback callback;
};

}  // namespace

BroadcastTrees::BroadcastTrees(std::unique_ptr<Messenger> inner, ReadyQueue& queue,
                               const replay::Plan& plan, std::string_view shape)
    : inner_(std::move(inner)), queue_(queue) {
  std::set<Rank> owners;
  for (const replay::Part::Block& block : plan.part(inner_->rank()).blocks) {
    if (block.is_relayed != 0) owners.insert(block.source);
  }
  for (const Rank owner : owners) add_trees_of(plan.part(owner), shape);
}

void BroadcastTrees::add_trees_of(const replay::Part& owner, std::string_view shape) {
  const Rank self = inner_->rank();
  for (replay::BlockIndex task = 0; task < owner.tasks.size(); ++task) {
    if (owner.blocks[task].is_relayed == 0) continue;
    const Tag tag = owner.blocks[task].position;
    std::vector<Rank> seats{owner.rank};
    for (auto send = owner.sends_begin(task); send < owner.tasks[task].sends_end; ++send)
      seats.push_back(owner.sends[send].destination);
    // Each block has other inner ranks, so that no rank is near the top of every tree.
    std::sort(seats.begin() + 1, seats.end());
    std::rotate(seats.begin() + 1,
                seats.begin() + 1 + static_cast<std::ptrdiff_t>(tag % (seats.size() - 1)),
                seats.end());
    for (std::size_t seat = 1; seat < seats.size(); ++seat) {
      const Rank parent = seats[parent_of(seat, shape)];
      if (seats[seat] == self) places_[tag].parent = parent;
      if (parent == self) places_[tag].children.push_back(seats[seat]);
    }
  }
}

void BroadcastTrees::send(Rank destination, Tag tag, ConstBuffer block, std::int32_t priority,
                          Callback callback) {
  const auto place = places_.find(tag);
  if (place == places_.end() || std::ranges::count(place->second.children, destination) > 0)
    return inner_->send(destination, tag, block, priority, std::move(callback));
  queue_.push(Batch(Job::from([callback = std::move(callback)]() mutable { callback({}); })));
}

void BroadcastTrees::receive(Rank source, Tag tag, MutableBuffer buffer, std::int32_t priority,
                             Callback callback) {
  const auto found = places_.find(tag);
  if (found == places_.end())
    return inner_->receive(source, tag, buffer, priority, std::move(callback));
  const Place& place = found->second;
  auto pass_on = [this, &place, tag, buffer, priority,
                  callback = std::move(callback)](Completion done) mutable {
    if (!done.ok() || place.children.empty()) return callback(std::move(done));
    const auto forwarding = std::make_shared<Forwarding>(std::move(done), std::move(callback));
    forwarding->sends_left = place.children.size();
    for (const Rank child : place.children) {
      inner_->send(child, tag, buffer.bytes(), priority,
                   [forwarding](const Completion& sent) { forwarding->note(sent); });
    }
  };
  inner_->receive(place.parent, tag, buffer, priority, std::move(pass_on));
}

}  // namespace landfall::bench

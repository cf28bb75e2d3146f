#include "replay/messaging/team.hpp"

#include <array>
#include <fstream>

#include "landfall/block_on.hpp"

namespace landfall::replay {
namespace {

constexpr Rank fan_out = 8;
constexpr int clock_probes = 8;

using BootId = std::array<char, 36>;

BootId boot_id() {
  BootId id{};
  std::ifstream("/proc/sys/kernel/random/boot_id").read(id.data(), id.size());
  return id;
}

struct TimeReply {
  Clock::time_point asked_at;
  Clock::time_point answered_at;
  JobClock clock;
  BootId host;
  std::uint32_t unused = 0;
};

}  // namespace

Team::Team(Messenger& messenger, std::span<const Rank> members)
    : messenger_(messenger),
      members_(members.begin(), members.end()),
      rank_(members.empty() ? messenger.rank()
                            : std::ranges::find(members, messenger.rank()) - members.begin()),
      size_(members.empty() ? messenger.size() : members.size()) {
  Subtree tree{0, size_};
  while (tree.root != rank_) {
    parent_ = tree.root;
    for (const Subtree& child : children_of(tree)) {
      if (child.root <= rank_) tree = child;
    }
  }
  subtree_size_ = tree.size;
  children_ = children_of(tree);
}

/// Subtrees are runs of consecutive ranks, which lets `gather` receive each one in place.
std::vector<Team::Subtree> Team::children_of(Subtree tree) {
  std::vector<Subtree> children;
  const Rank end = tree.root + tree.size;
  const Rank share = (tree.size - 1 + fan_out - 1) / fan_out;
  for (Rank root = tree.root + 1; root < end; root += share) {
    children.push_back({root, std::min(share, end - root)});
  }
  return children;
}

void Team::spread(std::span<std::byte> bytes) {
  if (rank_ != 0) receive(parent_, bytes);
  for (const Subtree& child : children_) send(child.root, bytes);
}

void Team::send(Rank destination, std::span<const std::byte> bytes) {
  block_on_success([&](Callback done) {
    messenger_.send(member(destination), first_tag, bytes, 0, std::move(done));
  });
}

Clock::time_point Team::receive(Rank source, std::span<std::byte> bytes) {
  return block_on_success([&](Callback done) {
           messenger_.receive(member(source), first_tag, bytes, 0, std::move(done));
         })
      .ready_at;
}

JobClock Team::synchronize_clocks() {
  const JobClock clock = rank_ == 0 ? JobClock{} : ask_parent_for_time();
  for (const Subtree& child : children_) tell_time(child.root, clock);
  return clock;
}

/// A message arrives after it is sent, so each probe bounds the offset from both sides.
JobClock Team::ask_parent_for_time() {
  auto least = std::chrono::nanoseconds::min();
  auto most = std::chrono::nanoseconds::max();
  TimeReply reply{};
  for (int probe = 0; probe < clock_probes; ++probe) {
    std::byte question{};
    const Clock::time_point sent_at = Clock::now();
    send(parent_, bytes_of(question));
    const Clock::time_point heard_at = receive(parent_, bytes_of(reply));
    least = std::max(least, reply.answered_at - heard_at);
    most = std::min(most, reply.asked_at - sent_at);
  }
  // Clones of one machine image share a boot id, so the clocks must agree as well.
  if (reply.host == boot_id() && least.count() <= 0 && most.count() >= 0) return reply.clock;
  return {.offset = reply.clock.offset + least + (most - least) / 2,
          .error = reply.clock.error + std::chrono::abs(most - least) / 2};
}

void Team::tell_time(Rank child, const JobClock& clock) {
  TimeReply reply{.asked_at{}, .answered_at{}, .clock = clock, .host = boot_id()};
  for (int probe = 0; probe < clock_probes; ++probe) {
    std::byte question{};
    reply.asked_at = receive(child, bytes_of(question));
    reply.answered_at = Clock::now();
    send(child, bytes_of(reply));
  }
}

}  // namespace landfall::replay

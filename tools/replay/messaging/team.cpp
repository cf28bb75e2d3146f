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

/// Operations that are under way together, so that their round trips do not add up.
class Exchanges {
 public:
  Callback add() {
    std::promise<Completion> promise;
    pending_.push_back(promise.get_future());
    return [promise = std::move(promise)](Completion done) mutable {
      promise.set_value(std::move(done));
    };
  }

  /// It throws only once all have completed, since they use the caller's buffers.
  std::vector<Completion> await() {
    std::vector<Completion> all;
    for (auto& each : std::exchange(pending_, {})) all.push_back(each.get());
    for (const Completion& done : all) {
      if (!done.ok()) throw Exception(done.error.code, done.error.message);
    }
    return all;
  }

 private:
  std::vector<std::future<Completion>> pending_;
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
  Exchanges sends;
  for (const Subtree& child : children_)
    messenger_.send(member(child.root), first_tag, bytes, 0, sends.add());
  sends.await();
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
  tell_time(clock);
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

/// The children are probed together. Each is answered first once, which gives its closest bounds.
void Team::tell_time(const JobClock& clock) {
  const std::size_t count = children_.size();
  std::vector<std::byte> questions(count);
  std::vector<TimeReply> replies(count,
                                 {.asked_at{}, .answered_at{}, .clock = clock, .host = boot_id()});
  std::vector<Completion> asked;
  for (int round = 0; round <= clock_probes; ++round) {
    Exchanges exchanges;
    for (std::size_t i = 0; i < count && round < clock_probes; ++i) {
      messenger_.receive(member(children_[i].root), first_tag, bytes_of(questions[i]), 0,
                         exchanges.add());
    }
    for (std::size_t turn = 0; turn < count && round > 0; ++turn) {
      const std::size_t i = (round + turn) % count;
      replies[i].asked_at = asked[i].ready_at;
      replies[i].answered_at = Clock::now();
      messenger_.send(member(children_[i].root), first_tag, bytes_of(replies[i]), 0,
                      exchanges.add());
    }
    asked = exchanges.await();
  }
}

}  // namespace landfall::replay

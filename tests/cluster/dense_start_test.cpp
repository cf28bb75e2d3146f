// A healthy peer is never lost through load that the job itself makes: here, a rush of dials.

#include <sched.h>

#include <random>

#include "os/affinity.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

struct Shape {
  Rank ranks;
  std::uint32_t blocks_per_rank;
  std::size_t cores;
};

struct Block {
  Rank destination;
  std::size_t size;
};

/// What `source` sends: blocks to ranks drawn at random, and then a record to every other rank.
/// A message's tag is its place in this list.
std::vector<Block> messages_from(Rank source, const Shape& shape) {
  constexpr std::array<std::size_t, 4> sizes{4'096, 20'000, 60'000, 300'000};
  std::minstd_rand random(source + 1);
  std::vector<Block> messages;
  for (std::uint32_t block = 0; block < shape.blocks_per_rank; ++block) {
    const auto step = static_cast<Rank>(1 + random() % (shape.ranks - 1));
    messages.push_back({(source + step) % shape.ranks, sizes.at(random() % sizes.size())});
  }
  for (Rank destination = 0; destination < shape.ranks; ++destination) {
    if (destination != source) messages.push_back({destination, 64});
  }
  return messages;
}

std::uint64_t seed_of(Rank source, Tag message_tag) { return Tag{source} << 32 | message_tag; }

void exchange_with_all(Scenario& job, const Node& node, const Shape& shape) {
  std::vector<Transfer> receives;
  for (Rank source = 0; source < shape.ranks; ++source) {
    const std::vector<Block> messages = messages_from(source, shape);
    for (Tag place = 0; place < messages.size(); ++place) {
      if (messages[place].destination != node.rank()) continue;
      receives.push_back(receive(node, source, place, messages[place].size));
    }
  }
  job.meet("posted", shape.ranks);

  std::vector<Transfer> sends;
  for (const Block& message : messages_from(node.rank(), shape)) {
    const Tag place = sends.size();
    sends.push_back(
        send(node, message.destination, place, pattern(message.size, seed_of(node.rank(), place))));
  }
  for (const auto& sent : sends) ASSERT_THAT(sent.wait(), Succeeded());
  for (const auto& received : receives) {
    const Completion& done = received.wait();
    ASSERT_TRUE(received.holds(received.buffer().size(), seed_of(done.peer, done.tag)));
  }
  job.meet("exchanged", shape.ranks);
  EXPECT_TRUE(has_lost_nobody(node));
  job.meet("checked", shape.ranks);
}

/// Starts from the present core, so that tests which run side by side seldom take the same ones.
void confine_to(std::size_t count) {
  std::vector<unsigned> cores = os::allowed_cores();
  const auto present = std::ranges::find(cores, static_cast<unsigned>(sched_getcpu()));
  std::rotate(cores.begin(), present, cores.end());
  cores.resize(std::min(count, cores.size()));
  os::confine_this_thread(cores);
}

void start_densely(const Shape& shape) {
  Scenario job({.ranks = shape.ranks, .patience = 250s});
  const std::vector<unsigned> all_cores = os::allowed_cores();
  job.prepare([&] { confine_to(shape.cores); });  // The ranks inherit it.
  job.start([&](Node& node) { exchange_with_all(job, node, shape); });
  os::confine_this_thread(all_cores);
}

TEST(DenseStart, OnTwoCoresLosesNobody) {
  start_densely({.ranks = sanitized ? 48U : 256U, .blocks_per_rank = 10, .cores = 2});
}

TEST(HeavyDenseStart, Of512RanksLosesNobody) {
  SKIP_UNLESS_MACHINE_HAS(16, 24);
  start_densely({.ranks = 512, .blocks_per_rank = 150, .cores = 16});
}

}  // namespace
}  // namespace landfall::test

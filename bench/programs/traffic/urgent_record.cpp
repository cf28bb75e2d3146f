#include <cmath>
#include <list>
#include <thread>

#include "common/random.hpp"
#include "traffic/stream.hpp"

namespace landfall::programs {
namespace {

using namespace std::chrono_literals;

/// Nine in ten are records. Of the rest, nine in ten are up to 128 KiB, and the others up to 4 MiB.
std::vector<std::size_t> mixed_sizes(std::size_t count) {
  std::vector<std::size_t> sizes(count, 4096);
  for (std::size_t i = 0; i < sizes.size(); i += 10) {
    const double octaves = static_cast<double>(common::mix(i) % 500) / 100 + (i % 100 == 0 ? 5 : 0);
    sizes[i] = static_cast<std::size_t>(4096 * std::exp2(octaves));
  }
  return sizes;
}

/// Both ranks must be on one host, so that they share a clock.
struct Record {
  Clock::time_point posted_at{};
  std::array<std::byte, 4096 - sizeof(Clock::time_point)> rest{};
};

/// The gate also builds this against releases that have no urgent channels.
void make_urgent_if_possible(const auto& channel) {
  if constexpr (requires { channel.make_urgent(); }) channel.make_urgent();
}

}  // namespace

Figures urgent_record(const Node& node) {
  const Channel urgent = node.channel(1);
  make_urgent_if_possible(urgent);
  std::vector<Record> records(node.rank() < 2 ? 1000 : 0);
  std::vector<double> waits_us(records.size());
  const auto pending = std::make_shared<std::latch>(records.size());
  for (std::size_t i = 0; node.rank() == 0 && i < records.size(); ++i) {
    const auto note = [&, i, pending](const Completion& done) {
      if (!done.ok()) fail(done.error.message);
      waits_us[i] = microseconds(done.ready_at - records[i].posted_at);
      pending->count_down();
    };
    urgent.receive(1, i, {&records[i], sizeof(Record)}, note);
  }

  // Each rank has 50,000 transfers in flight, half of them sends.
  std::list<Stream> load;
  for (Rank from = 0; from < node.size(); ++from) {
    for (Rank to = 0; to < node.size(); ++to) {
      if (from != to) load.emplace_back(node, from, to, mixed_sizes(25'000 / (node.size() - 1)));
    }
  }
  meet(node);
  std::this_thread::sleep_for(300ms);
  for (std::size_t i = 0; node.rank() == 1 && i < records.size(); ++i) {
    std::this_thread::sleep_for(1ms);
    records[i].posted_at = Clock::now();
    urgent.send(0, i, {&records[i], sizeof(Record)},
                on_success([pending] { pending->count_down(); }));
  }
  pending->wait();
  if (node.rank() != 0) return {};
  return {{"record_p50_us", percentile(waits_us, 50)}, {"record_p99_us", percentile(waits_us, 99)}};
}

}  // namespace landfall::programs

// Survivors hear of a replacement only once it runs, so their calls cannot crowd out its `join`.

#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "os/affinity.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

TEST(HeavyCrowdedCore, ReadmitsEveryReplacementOfARack) {
  SKIP_UNLESS_MACHINE_HAS(2, 8);
  constexpr Rank survivors = 192;
  constexpr Rank rack = 64;
  Scenario job({.ranks = survivors + rack,
                .configure = [](Options& options) { options.join_timeout = 10min; },
                .patience = 250s});
  // Every rank inherits them.
  job.prepare([] {
    const auto cores = os::allowed_cores();
    const std::string two = fmt::format("{},{}", cores.front(), cores.back());
    launch::run_command({"taskset", "-acp", two, std::to_string(::getpid())});
  });
  job.start([&](Node& node) {
    node.on_peer_event([&](const PeerEvent& event) {
      if (event.kind != PeerEvent::Kind::ready || node.rank() >= survivors) return;
      node.readmit(event.peer, [&](const Completion& done) {
        if (done.error.code == ErrorCode::ok) return job.mark("readmitted");
        job.mark(done.error.code == ErrorCode::peer_lost ? "failed" : "failed otherwise");
      });
    });
    job.linger("up");
  });
  job.await("up", survivors + rack);
  job.kill(ranks_between(survivors, survivors + rack));
  for (const Rank rank : ranks_between(survivors, survivors + rack)) job.restart(rank);
  const auto is_decided = [&] {
    return job.count("failed") > 0 || job.count("readmitted") >= survivors * rack;
  };
  for (const auto end = Clock::now() + 45s; !is_decided() && Clock::now() < end;)
    std::this_thread::sleep_for(100ms);
  const std::uint32_t failed = job.count("failed");
  EXPECT_EQ(job.count("failed otherwise"), 0U);
  EXPECT_EQ(job.count("readmitted"), survivors * rack);
  job.kill(ranks_between(0, survivors + rack));
  EXPECT_EQ(failed, 0U) << "readmissions failed";
}

}  // namespace
}  // namespace landfall::test

// Some hypervisors pause a host so that none of its clocks shows it.

#include <thread>

#include "tests/clocks/moved_clocks.hpp"
#include "tests/support/payload.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

constexpr Tag held_tag = 1;
constexpr Tag later_tag = 2;
constexpr std::size_t size = 100;

/// The old process's message waits as an early arrival. Its receive is posted right on waking,
/// while a cut keeps the news away.
TEST(UnseenPause, LetsNoMessageOfAReplacedProcessIn) {
  constexpr Rank sender = 1;
  constexpr Rank receiver = 2;
  Scenario job({.ranks = 3, .own_networks = true});
  job.start([&](Node& node) {
    if (node.generation() > 0) job.linger("replaced");
    if (node.rank() == 0) job.linger("ready");
    if (node.rank() == sender) {
      const auto held = send(node, receiver, held_tag, pattern(size));
      send(node, receiver, later_tag, pattern(size)).wait();
      job.linger("ready");
    }
    EXPECT_TRUE(receive(node, sender, later_tag, size).wait().ok());
    hide_pauses();
    const Clock::time_point before = Clock::now();
    job.mark("ready");
    while (job.count("awake") == 0) std::this_thread::sleep_for(10ms);
    EXPECT_LT(Clock::now() - before, 8s) << "the pause shows";
    const bool was_replaced = job.count("replaced") > 0;
    const auto held = receive(node, sender, held_tag, size);
    EXPECT_FALSE(was_replaced && !held.stays_pending(1s) && held.wait().ok());
    job.mark("checked");
    job.await("replaced");
  });
  job.await("ready", 3);
  job.stop(receiver);
  job.cut_both_ways({receiver}, {0, sender});
  job.kill(sender);
  job.restart(sender);
  std::this_thread::sleep_for(9s);
  job.mark("awake");
  job.resume(receiver);
  job.await("checked");
  job.processes().heal();
  job.await("replaced");
  job.kill({0, sender});
}

}  // namespace
}  // namespace landfall::test

#include "launch/commands/local_job.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "launch/shaping/link_rate.hpp"
#include "launch/shaping/time_slice.hpp"
#include "tests/launch/fixture.hpp"

namespace landfall::launch {
namespace {

TEST(LinkRate, ReadsUnitsOfBits) {
  EXPECT_EQ(parse_link_rate("10gbit"), 10'000'000'000U);
  EXPECT_EQ(parse_link_rate("2.5 Gbit/s"), 2'500'000'000U);
  EXPECT_EQ(parse_link_rate("100mbit"), 100'000'000U);
  for (const char* text : {"", "10", "gbit", "10GB", "0gbit", "-1gbit", "nangbit", "1e9gbit"}) {
    EXPECT_THROW(parse_link_rate(text), std::invalid_argument) << text;
  }
}

TEST(LocalJob, SignalsAndRestartsOneRank) {
  LocalJob job(
      {.ranks = 2, .command = {"sh", "-c", "echo $$; exec sleep 300"}, .output = Output::captured});
  ASSERT_TRUE(eventually([&] { return !job.output(1).empty(); }));
  const pid_t first = job.pid(1);
  job.signal(1, SIGSTOP);
  EXPECT_FALSE(job.wait(1, 20ms));
  job.signal(1, SIGKILL);
  EXPECT_EQ(job.wait(1, patience).value().signal, SIGKILL);

  job.restart(1);
  const std::string both = std::to_string(first) + '\n' + std::to_string(job.pid(1)) + '\n';
  EXPECT_TRUE(eventually([&] { return job.output(1) == both; }));
  EXPECT_FALSE(job.wait(0));
}

TEST(LocalJob, AProcessSetAsideLivesUntilTheJobEnds) {
  pid_t old = 0;
  {
    LocalJob job({.command = {"sleep", "300"}, .output = Output::captured});
    old = job.set_aside(0).pid();
    job.start(0, {"printenv", "LANDFALL_SIZE"}, {{"LANDFALL_SIZE", "overridden"}});
    EXPECT_TRUE(job.wait(0, patience).value().ok());
    EXPECT_EQ(job.output(0), "overridden\n");
    EXPECT_FALSE(is_gone(old));
  }
  EXPECT_TRUE(is_gone(old));
}

/// Counts the datagrams that have arrived for a port that nobody listens on.
int strays_at(const LocalJob& job, Rank rank) {
  return std::stoi(
      run_command(job.on_rank(rank, {"awk", "/^Udp: [0-9]/ { print $3 }", "/proc/self/net/snmp"})));
}

void send_stray(const LocalJob& job, Rank from, Rank to) {
  run_command(job.on_rank(from, {"bash", "-c", "echo >/dev/udp/" + job.address(to) + "/9"}));
}

TEST(Star, CutsOneWayAndHeals) {
  LocalJob job({.ranks = 3, .own_networks = true});
  job.cut({0}, {1});
  send_stray(job, 0, 1);
  send_stray(job, 0, 2);
  send_stray(job, 1, 0);
  EXPECT_TRUE(eventually([&] { return strays_at(job, 2) == 1 && strays_at(job, 0) == 1; }));
  EXPECT_EQ(strays_at(job, 1), 0);

  job.heal();
  send_stray(job, 0, 1);
  EXPECT_TRUE(eventually([&] { return strays_at(job, 1) == 1; }));
}

TEST(Star, DelaysWithoutRepeatingAndStillCuts) {
  LocalJob job({.ranks = 3, .paths = {.delay_us = 1000}});
  job.cut({0}, {1});
  send_stray(job, 0, 1);
  send_stray(job, 0, 2);
  EXPECT_TRUE(eventually([&] { return strays_at(job, 2) > 0; }));
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(strays_at(job, 2), 1);
  EXPECT_EQ(strays_at(job, 1), 0);
}

TEST(Star, LosesItsShareOfPackets) {
  const LocalJob job({.ranks = 2, .paths = {.loss_percent = 50, .mtu = 1500}});
  const std::string burst = "for i in {1..400}; do echo >/dev/udp/" + job.address(1) + "/9; done";
  run_command(job.on_rank(0, {"bash", "-c", burst}));
  EXPECT_TRUE(eventually([&] { return strays_at(job, 1) > 120; }));
  EXPECT_LT(strays_at(job, 1), 280);  // Eight standard deviations either way.
  EXPECT_THAT(run_command(job.on_rank(1, {"/sbin/ip", "link", "show", "star0"})),
              HasSubstr("mtu 1500"));
}

TEST(TimeSlice, RequestsCanBeMadeToDoNothing) {
  const auto empty_request = [] { return ::syscall(SYS_sched_setattr, 0, nullptr, 0); };
  std::jthread([&] {
    ignore_slice_requests();
    std::jthread([&] {
      EXPECT_EQ(empty_request(), 0) << "the kernel should not have seen it";
    }).join();
  }).join();
  EXPECT_EQ(empty_request(), -1);
}

TEST(Star, ShapesBothEndsOfALink) {
  const LocalJob job({.ranks = 2, .link_bits_per_second = 10'000'000'000});
  EXPECT_THAT(run_command(job.on_rank(1, {"/sbin/tc", "qdisc", "show", "dev", "star0"})),
              HasSubstr("rate 10Gbit"));
  EXPECT_THAT(run_command(job.on_switch({"/sbin/tc", "qdisc", "show", "dev", "port1"})),
              HasSubstr("rate 10Gbit"));
  EXPECT_THAT(run_command(job.on_rank(1, {"/sbin/ip", "link", "show", "star0"})),
              HasSubstr("mtu 9000"));
}

TEST(Star, AnotherLauncherOnTheSwitchCanPlaceItsRanks) {
  const LocalJob job({.ranks = 2, .own_networks = true});
  const Command show = job.on_rank(1, {"/sbin/ip", "-brief", "address"});
  EXPECT_THAT(run_command(job.on_switch(show)), HasSubstr(job.address(1)));
}

}  // namespace
}  // namespace landfall::launch

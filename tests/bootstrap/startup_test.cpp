// A job starts whenever its ranks can meet in time. Otherwise `join` gives the true cause.

#include <fmt/format.h>
#include <sys/mount.h>
#include <sys/resource.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "bootstrap/rpc/listener.hpp"
#include "landfall/status.hpp"
#include "os/socket.hpp"
#include "tests/bootstrap/two_hosts.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using namespace bootstrap;

Options within(std::chrono::milliseconds join_timeout, Options options) {
  options.join_timeout = join_timeout;
  return options;
}

void await_all_but_one(Scenario& job) {
  ASSERT_TRUE(eventually([&] { return exists(job.processes().job_dir() / "rank-0"); }));
  ASSERT_TRUE(eventually([&] {
    const auto ranks = ask_status({.job_dir = job.processes().job_dir()}, 1s);
    return std::ranges::count(ranks, RankStatus::State::joining, &RankStatus::state) + 1 ==
           std::ssize(ranks);
  }));
}

TEST(Startup, OutlastsACut) {
  Scenario job({.ranks = 2, .own_networks = true, .configure = [](Options& options) {
                  options.peer_timeout = 2s;
                }});
  job.prepare([&] { job.cut_both_ways({0}, {1}); });
  job.start([](Node&) {});
  std::this_thread::sleep_for(5s);
  job.processes().heal();
}

TEST(Startup, DoesNotCountTheTimeForWhichItWasSuspended) {
  Scenario job({.ranks = 2});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (options.rank == 1) job.await("resumed");
    Node::join(within(5s, options), queue);
  });
  await_all_but_one(job);
  std::this_thread::sleep_for(100ms);
  job.stop(0);
  std::this_thread::sleep_for(6s);
  job.resume(0);
  job.mark("resumed");
}

TEST(Startup, ARankThatIsPausedGetsTheRosterAlthoughTheOthersCloseAtOnce) {
  Scenario job({.ranks = 3});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (options.rank == 2) job.await("fault");
    Node::join(within(30s, options), queue);
  });
  await_all_but_one(job);
  std::this_thread::sleep_for(1500ms);  // In which it reports to the root.
  job.stop(1);
  std::this_thread::sleep_for(3600ms);
  job.resume(1);
}

TEST(Startup, TheFolderOfAJobThatFailedToStartServesTheNextTry) {
  if (!isolate()) return;
  const JobFiles files;
  Joining failed = start_joining(within(50ms, files.by_folder(1, 2)));
  EXPECT_THAT(error_of(failed), Says("missing: rank 0"));
  Options root = files.by_folder(0, 2);
  root.peer_timeout = 200ms;
  std::vector<Joining> joinings;
  joinings.push_back(start_joining(root));
  ASSERT_EQ(joinings.front().wait_for(2500ms), std::future_status::timeout);
  joinings.push_back(start_joining(files.by_folder(1, 2)));
  expect_one_job(joinings);
}

TEST(Startup, AnotherSecretIsNamedEvenAfterItsRankHasGone) {
  if (!isolate()) return;
  const JobFiles files;
  const auto with_secret = [&](Rank rank, std::chrono::milliseconds timeout) {
    Options options = within(timeout, files.by_folder(rank, 2));
    options.secret_file = files.write(fmt::format("key{}", rank), fmt::format("{:020}", rank));
    return options;
  };
  Joining early = start_joining(with_secret(1, 3s));
  await_card(with_secret(1, 3s));
  Joining late = start_joining(with_secret(0, 60s));
  EXPECT_THAT(error_of(late), AllOf(Says("another secret"), Not(Says("firewall"))));
}

TEST(Startup, EveryRankNamesAMissingRootAlone) {
  constexpr Rank size = 40;
  const JobFiles files;
  std::vector<Joining> joinings;
  for (Rank rank = 1; rank < size; ++rank)
    joinings.push_back(start_joining(within(8s, files.by_folder(rank, size))));
  for (Joining& joining : joinings) {
    EXPECT_THAT(error_of(joining), testing::ContainsRegex("missing: rank 0($| \\()"));
  }
}

TEST(Startup, ARootThatCameAndWentIsNamed) {
  if (!isolate()) return;
  const JobFiles files;
  Joining root = start_joining(within(1500ms, files.by_folder(0, 3)));
  Joining child = start_joining(within(8s, files.by_folder(1, 3)));
  EXPECT_THAT(error_of(child), Says("rank 0 came, but has stopped or ended", "missing: rank 2"));
}

TEST(Startup, ARankOnAnotherHostThanItsLineSaysIsToldSo) {
  if (!isolate()) return;
  const TwoHosts hosts;
  hosts.use_ipv4();
  hosts.files.write_hosts("10.9.0.1\n10.9.0.2\n");
  const auto holder = hosts.a.start([] {
                               return try_listen({wildcard_address(false), 24'600});
                             })
                          .get();
  Joining misplaced = hosts.a.start([&] { return join(within(1s, hosts.files.by_hosts(1, 2))); });
  EXPECT_THAT(error_of(misplaced), Says("is listed on another host", "heterogeneous"));
}

long dials_so_far() {
  std::istringstream words(launch::run_command({"nstat", "-asz", "TcpActiveOpens"}));
  std::string word;
  while (words >> word && word != "TcpActiveOpens") continue;
  long dials = -1;
  words >> dials;
  return dials;
}

TEST(Startup, ALateFirstHostCausesNoStorm) {
  if (!isolate()) return;
  constexpr Rank size = 48;
  constexpr Rank late = 16;
  const JobFiles files;
  files.write_hosts("localhost slots=48");
  std::vector<Joining> joinings(size);
  for (Rank rank = late; rank < size; ++rank)
    joinings[rank] = start_joining(files.by_hosts(rank, size));
  std::this_thread::sleep_for(3s);
  const auto began = Clock::now();
  const long before = dials_so_far();
  std::this_thread::sleep_for(3s);
  const long dials = dials_so_far() - before;
  const auto seconds = std::chrono::ceil<std::chrono::seconds>(Clock::now() - began).count();
  EXPECT_GT(dials, 0);
  EXPECT_LT(dials, 8 * seconds * (size - late));
  for (Rank rank = 0; rank < late; ++rank)
    joinings[rank] = start_joining(files.by_hosts(rank, size));
  expect_one_job(joinings);
}

TEST(Startup, IdleCallersAheadOfARankDoNotLockItOut) {
  if (!isolate()) return;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit low{24, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low);
  const JobFiles files;
  std::vector<Joining> joinings;
  joinings.push_back(start_joining(within(20s, files.by_folder(0, 2))));
  const wire::Endpoint root = await_card(files.by_folder(0, 2));
  ask(root, {}, {});  // By now it has sized its RPC loop.
  setrlimit(RLIMIT_NOFILE, &limit);

  std::vector<os::Descriptor> idlers(700);
  for (os::Descriptor& idler : idlers) idler = connect_to(root);
  // The kernel holds back a connection without data for a second.
  std::array<char, sizeof(wire::Challenge)> challenge{};
  ::recv(idlers.front().get(), challenge.data(), challenge.size(), MSG_WAITALL);
  std::this_thread::sleep_for(500ms);
  joinings.push_back(start_joining(within(20s, files.by_folder(1, 2))));
  expect_one_job(joinings);
}

TEST(Startup, CallersThatKnockAndThenSayNothingDoNotLockARankOut) {
  if (!isolate()) return;
  const JobFiles files;
  const auto options_of = [&](Rank rank) { return within(10s, files.by_folder(rank, 2)); };
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit low{24, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low);
  Joining root = start_joining(options_of(0));
  const wire::Endpoint endpoint = await_card(options_of(0));
  ask(endpoint, {}, {});  // By now it has sized its RPC loop.
  setrlimit(RLIMIT_NOFILE, &limit);
  std::vector<os::Descriptor> callers(700);
  for (os::Descriptor& caller : callers) {
    caller = connect_to(endpoint);
    const std::byte knock = wire::knock_for(wire::Purpose::control);
    ASSERT_EQ(::send(caller.get(), &knock, 1, MSG_NOSIGNAL), 1);
  }
  Joining child = start_joining(options_of(1));
  EXPECT_EQ(error_of(child), "");
  EXPECT_EQ(error_of(root), "");
}

TEST(Names, ThatGiveAnOldAddressAtFirstAreLookedUpAgain) {
  if (!isolate()) return;
  TwoHosts hosts;
  hosts.use_ipv4();
  const std::string names = hosts.files.write("names", "10.9.0.7 anna\n10.9.0.8 boris\n");
  hosts.a.set_names("anna", names);
  hosts.b.set_names("boris", names);
  hosts.files.write_hosts("anna\nboris\n");
  auto joinings = hosts.start(
      "ab", [&](Rank rank, Rank size) { return within(30s, hosts.files.by_hosts(rank, size)); });
  std::this_thread::sleep_for(500ms);
  // In place, so that no look-up finds the file empty.
  std::fstream(names) << "10.9.0.1 anna\n10.9.0.2 boris\n";
  expect_one_job(joinings);
}

TEST(Names, ThatTheServerIsSlowToAnswerHoldUpNobodyElse) {
  if (!isolate()) return;
  const JobFiles files;
  const auto use = [&](const char* target, const char* text) {
    const std::string file = files.write(std::filesystem::path(target).filename(), text);
    return ::mount(file.c_str(), target, nullptr, MS_BIND, nullptr) == 0;
  };
  if (!use("/etc/resolv.conf", "nameserver 127.0.0.1\noptions timeout:30 attempts:1\n") ||
      !use("/etc/nsswitch.conf", "hosts: dns\n")) {
    GTEST_SKIP() << "this host has no resolver files to cover";
  }
  const os::SocketAddress address({loopback_address, 53});
  const os::Descriptor mute_server(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(::bind(mute_server.get(), address.get(), address.length), 0);

  files.write_hosts("127.0.0.1:7000\nanna.invalid:7001\nboris.invalid:7002\n");
  std::vector<Joining> joinings;
  for (const Rank rank : {0, 1, 2})
    joinings.push_back(start_joining(within(15s, files.by_hosts(rank, 3))));
  expect_one_job(joinings);
}

TEST(Names, LocalhostAmongOtherHostsIsRefusedAtOnce) {
  if (!isolate()) return;
  const TwoHosts hosts;
  hosts.use_ipv4();
  hosts.files.write_hosts("localhost\n10.9.0.2\n");
  auto joinings = hosts.start(
      "ab", [&](Rank rank, Rank size) { return within(3s, hosts.files.by_hosts(rank, size)); });
  EXPECT_THAT(error_of(joinings[0]), Says("localhost", "rank 1 is on another host"));
  EXPECT_THAT(error_of(joinings[1]), Says("missing: rank 0", "localhost"));
}

TEST(Ports, OfADialThatIsStillOpenCanBeListenedOn) {
  if (!isolate()) return;
  const os::Descriptor callee = bootstrap::try_listen({bootstrap::loopback_address, 7000});
  const os::Descriptor dial = os::start_connecting(bootstrap::local_endpoint(callee));
  EXPECT_TRUE(bootstrap::try_listen(bootstrap::local_endpoint(dial)));
}

TEST(Ports, InTheEphemeralRangeAreNotTakenByTheJobsOwnDials) {
  if (!isolate()) return;
  std::ofstream("/proc/sys/net/ipv4/ip_local_port_range") << "40000 40007";
  const JobFiles files;
  files.write_hosts("127.0.0.1:40000\n127.0.0.1:7000\n");
  std::vector<Joining> joinings(2);
  joinings[1] = start_joining(files.by_hosts(1, 2));
  std::this_thread::sleep_for(2s);
  joinings[0] = start_joining(files.by_hosts(0, 2));
  expect_one_job(joinings);
}

}  // namespace
}  // namespace landfall::test

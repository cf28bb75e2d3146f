#include <fmt/format.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <barrier>
#include <fstream>
#include <thread>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "launch/process/command.hpp"
#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/joining.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using namespace bootstrap;
using testing::ElementsAre;

template <typename MakeOptions>
std::vector<Joining> start_all(Rank size, MakeOptions make_options) {
  std::vector<Joining> joinings(size);
  for (Rank rank = size; rank-- > 0;) joinings[rank] = start_joining(make_options(rank));
  return joinings;
}

std::vector<Membership> join_by_folder(const JobFiles& files, Rank size) {
  auto joinings = start_all(size, [&](Rank rank) { return files.by_folder(rank, size); });
  return expect_one_job(joinings);
}

TEST(Join, WithNoOptionsIsAJobOfOneOnLoopback) {
  EXPECT_THAT(addresses_in(join({})), ElementsAre("127.0.0.1"));
}

TEST(Join, SeveralRanksNeedAWayToMeet) {
  EXPECT_THAT([] { join({.size = 2}); }, FailsSaying("LANDFALL_JOB_DIR", "LANDFALL_HOSTS"));
}

TEST(JobFolder, GathersRanksThatStartChildrenFirst) {
  for (const Rank size : {1, 2, 17, 18, 60}) {
    EXPECT_EQ(join_by_folder(JobFiles(), size).size(), size);
  }
}

TEST(JobFolder, MakesANewPrivateSecretForEachJob) {
  const JobFiles files;
  EXPECT_NE(join_by_folder(files, 2).front().secret, join_by_folder(JobFiles(), 2).front().secret);
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(files.path("job/secret")).permissions(),
            perms::owner_read | perms::owner_write);
}

TEST(JobFolder, IsRejectedOnceItsJobHasEnded) {
  if (!isolate()) return;
  const JobFiles files;
  join_by_folder(files, 3);
  for (Joining& joining : start_all(3, [&](Rank rank) { return files.by_folder(rank, 3); })) {
    EXPECT_THAT(error_of(joining), Says("has been used already", files.path("job")));
  }
  EXPECT_THAT([&] { join(files.by_folder(0, 4)); }, FailsSaying("job of 3 ranks, not 4"));
}

TEST(JobFolder, RefusesARankOfAnotherJob) {
  const JobFiles files;
  const auto of_job = [&](Rank rank, const char* id) {
    Options options = files.by_folder(rank, 2);
    options.job_id = id;
    return options;
  };
  auto joinings = start_all(2, [&](Rank rank) { return of_job(rank, "12.0"); });
  const auto running = expect_one_job(joinings);
  EXPECT_THAT([&] { join(of_job(1, "13.0")); }, FailsSaying("belongs to job", "12.0", "13.0"));
}

TEST(JobFolder, KeepsToTheRangeOfPortsAndSaysWhenItIsFull) {
  if (!isolate()) return;
  const auto in_range = [](Options options) {
    options.first_port = 7000;
    options.last_port = 7002;
    return options;
  };
  const JobFiles files;
  auto joinings = start_all(3, [&](Rank rank) { return in_range(files.by_folder(rank, 3)); });
  const auto members = expect_one_job(joinings);
  EXPECT_EQ(members.front().roster.back().endpoint.port, 7002);
  EXPECT_THAT([&] { join(in_range({})); }, FailsSaying("7000 to 7002", "LANDFALL_PORTS"));
}

TEST(Join, LeavesNoPortInTimeWait) {
  if (!isolate()) return;
  join_by_folder(JobFiles(), 17);
  const std::string lingering = launch::run_command({"ss", "-Htn", "state", "time-wait"});
  // Only a call that is abandoned halfway leaves one.
  EXPECT_LT(std::ranges::count(lingering, '\n'), 17) << lingering;
}

TEST(Join, ListensElsewhereWhenEveryEphemeralPortIsTaken) {
  if (!isolate()) return;
  std::ofstream("/proc/sys/net/ipv4/ip_local_port_range") << "40000 40001";
  const auto first = try_listen({loopback_address, 40000});
  const auto second = try_listen({loopback_address, 40001});
  EXPECT_LT(join({}).roster.front().endpoint.port, 32768);
}

TEST(Join, EveryRankNamesExactlyThoseMissingEvenUnderAMissingParent) {
  constexpr Rank size = 40;  // Rank 1 is the parent of 17 to 32.
  const JobFiles files;
  std::vector<Joining> joinings;
  for (Rank rank = 0; rank < size; ++rank) {
    if (rank == 1 || rank == 20 || rank == 21 || rank == 39) continue;
    Options options = files.by_folder(rank, size);
    options.join_timeout = 4s;
    joinings.push_back(start_joining(options));
  }
  for (Joining& joining : joinings) {
    EXPECT_THAT(error_of(joining), testing::ContainsRegex("missing: ranks 1, 20-21, 39($| \\()"));
  }
}

TEST(Join, StrangersDoNotDisturbIt) {
  const JobFiles files;
  std::vector<Joining> joinings;
  joinings.push_back(start_joining(files.by_folder(0, 2)));
  const wire::Endpoint root = await_card(files.by_folder(0, 2));

  std::vector<os::Descriptor> strangers;
  for (const std::string& bytes :
       {std::string(), std::string(64, 'x'), std::string(4096, '\xff'), std::string(128, '\0')}) {
    strangers.push_back(connect_to(root));
    ::send(strangers.back().get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }
  const linger reset{1, 0};
  setsockopt(connect_to(root).get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  const Outcome from_another_job =
      ask(root, wire::Secret{1},
          {.sender = {.rank = 1}, .job_size = 2, .purpose = wire::Purpose::join});
  EXPECT_EQ(from_another_job.result, Result::foreign);

  joinings.push_back(start_joining(files.by_folder(1, 2)));
  expect_one_job(joinings);
}

/// It was challenged, told that the rank is busy, and hung up on. A timeout has no busy signal.
bool was_evicted(const os::Descriptor& stranger) {
  pollfd hang_up{stranger.get(), POLLRDHUP, 0};
  std::array<wire::Challenge, 3> heard{};
  return ::poll(&hang_up, 1, 0) == 1 &&
         ::recv(stranger.get(), heard.data(), sizeof heard, MSG_PEEK) == 2 * sizeof heard[0] &&
         heard[0].nonce != wire::busy_signal().nonce && heard[1].nonce == wire::busy_signal().nonce;
}

TEST(Join, SilentStrangersCannotUseUpItsDescriptors) {
  if (!isolate()) return;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit low{48, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low);
  const JobFiles files;
  std::vector<Joining> joinings;
  joinings.push_back(start_joining(files.by_folder(0, 2)));
  const wire::Endpoint root = await_card(files.by_folder(0, 2));
  ask(root, {}, {});  // By now it has sized its RPC loop.
  setrlimit(RLIMIT_NOFILE, &limit);

  std::vector<os::Descriptor> strangers(100);
  for (os::Descriptor& stranger : strangers) stranger = connect_to(root);
  // It keeps a quarter of its descriptors for callers. The kernel hands them over in any order.
  const std::size_t too_many = strangers.size() - low.rlim_cur / 4;
  const auto give_up_at = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  std::size_t evicted = 0;
  while (evicted < too_many && std::chrono::steady_clock::now() < give_up_at) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    evicted = std::ranges::count_if(strangers, was_evicted);
  }
  EXPECT_EQ(evicted, too_many);
  joinings.push_back(start_joining(files.by_folder(1, 2)));
  expect_one_job(joinings);
}

TEST(Join, TellsEarlyCallersThatItIsJoining) {
  const JobFiles files;
  const Options options = files.by_folder(0, 2);
  std::vector<Joining> joinings;
  joinings.push_back(start_joining(options));
  const wire::Endpoint root = await_card(options);
  const wire::Secret secret = open_directory(options, Role::observer)->secret();
  std::vector<std::uint64_t> lives;
  using enum wire::Purpose;
  for (const auto purpose : {control, bulk, join, fence, status}) {
    const Outcome outcome = ask(root, secret, {.job_size = 2, .purpose = purpose});
    EXPECT_TRUE(outcome.is(wire::Verdict::joining));
    lives.push_back(outcome.message.greeting.sender.life);
  }
  joinings.push_back(start_joining(files.by_folder(1, 2)));
  EXPECT_THAT(lives, testing::Each(expect_one_job(joinings).front().roster.front().life));
}

TEST(HostsFile, GivesPortsFromTheFileOrElseInTurn) {
  if (!isolate()) return;
  const JobFiles files;
  files.write_hosts("localhost slots=2\nlocalhost:7001\n127.0.0.2\n[::1]:8000\nspare\n");
  auto joinings = start_all(5, [&](Rank rank) {
    Options options = files.by_hosts(rank, 5);
    options.first_port = 7000;
    options.last_port = 7009;
    return options;
  });
  const auto members = expect_one_job(joinings);
  std::vector<std::string> endpoints;
  for (const auto& member : members.front().roster) endpoints.push_back(to_string(member.endpoint));
  EXPECT_THAT(endpoints, ElementsAre("127.0.0.1:7000", "127.0.0.1:7002", "127.0.0.1:7001",
                                     "127.0.0.2:7000", "[::1]:8000"));
}

TEST(HostsFile, RanksThatDisagreeSayOnWhat) {
  if (!isolate()) return;
  const JobFiles files;
  files.write_hosts("localhost slots=3\n");
  const auto errors_with = [&](Options second) {
    Options first = files.by_hosts(0, 2);
    first.peer_timeout = second.peer_timeout = 1s;
    first.join_timeout = second.join_timeout = 4s;
    std::array joinings{start_joining(first), start_joining(second)};
    return std::array{error_of(joinings[0]), error_of(joinings[1])};
  };
  EXPECT_THAT(errors_with(files.by_hosts(1, 3)), testing::Each(Says("it is rank", "of 2", "of 3")));
  Options other_secret = files.by_hosts(1, 2);
  other_secret.secret_file = files.write("other", "the secret of another job");
  EXPECT_THAT(errors_with(other_secret), testing::Each(Says("rank", "another secret")));
}

TEST(HostsFile, ANewJobDoesNotJoinTheEndOfTheLastOne) {
  if (!isolate()) return;
  const JobFiles files;
  files.write_hosts("localhost:7000 slots=2\n");
  std::vector<Joining> joinings(2);
  joinings[1] = start_joining(files.by_hosts(1, 2));
  {
    const std::vector<wire::Member> old{
        {.life = 1, .rank = 0, .endpoint = {loopback_address, 7000}},
        {.life = 7, .rank = 1, .endpoint = {loopback_address, 7001}}};
    const auto listener = try_listen(old[0].endpoint);
    RpcLoop closing_root(open_directory(files.by_hosts(0, 2), Role::observer)->secret());
    const auto answer = [&](const wire::Greeting& greeting) {
      const bool is_join = greeting.purpose == wire::Purpose::join;
      Letter letter{{.sender = old[0],
                     .job_size = 2,
                     .verdict = is_join ? wire::Verdict::running : wire::Verdict::left}};
      if (is_join) letter.enclose(old);
      return letter;
    };
    closing_root.serve(listener, answer, [](Outcome&) {});
    while (joinings[1].wait_for(0s) != std::future_status::ready) closing_root.wait_for(1ms);
  }
  EXPECT_THAT(error_of(joinings[1]), Says("has been used already"));
}

TEST(HostsFile, IgnoresARosterWhoseRanksAreOutOfPlace) {
  if (!isolate()) return;
  const JobFiles files;
  files.write_hosts("localhost:7000 slots=2\n");
  const wire::Member root{.life = 1, .rank = 0, .endpoint = {loopback_address, 7000}};
  const auto listener = try_listen(root.endpoint);
  RpcLoop rpc(open_directory(files.by_hosts(0, 2), Role::observer)->secret());
  bool has_answered = false;
  const auto answer = [&](const wire::Greeting& greeting) {
    std::vector roster{root, greeting.sender};
    if (!std::exchange(has_answered, true)) roster[0].rank = 9;
    Letter letter{{.sender = root, .job_size = 2, .verdict = wire::Verdict::running}};
    letter.enclose(roster);
    return letter;
  };
  rpc.serve(listener, answer, [](Outcome&) {});
  Joining joining = start_joining(files.by_hosts(1, 2));
  while (joining.wait_for(0s) != std::future_status::ready) rpc.wait_for(1ms);
  EXPECT_EQ(joining.get().roster[0].rank, 0);
}

TEST(HostsFile, ARankWaitsForItsPortWhileTheLastStageCloses) {
  if (!isolate()) return;
  const JobFiles files;
  files.write_hosts("localhost:7000 slots=2\n");
  auto closing = try_listen({loopback_address, 7000});
  Joining first = start_joining(files.by_hosts(0, 2));
  first.wait_for(100ms);
  closing = {};
  Joining second = start_joining(files.by_hosts(1, 2));
  EXPECT_EQ(first.get().roster[0].endpoint.port, 7000);
  EXPECT_EQ(second.get().roster[0].endpoint.port, 7000);
}

TEST(HostsFile, RefusesWhatCannotWork) {
  if (!isolate()) return;
  const JobFiles files;
  files.write_hosts("localhost slots=2\n");
  Options options = files.by_hosts(0, 3);
  const auto joining = [&] { join(options); };
  EXPECT_THAT(joining, FailsSaying("room for 2 of the job's 3 ranks"));
  options.size = 2;
  options.first_port = options.last_port = 7000;
  EXPECT_THAT(joining, FailsSaying("too few for the ranks on localhost"));
  options.last_port = 7001;
  const auto squatter = try_listen({loopback_address, 7000});
  EXPECT_THAT(joining, FailsSaying("port 7000 of rank 0 is in use"));
  files.write("secret", "short\n");
  EXPECT_THAT(joining, FailsSaying("fewer than 16 bytes"));
  std::filesystem::permissions(options.secret_file, std::filesystem::perms::all);
  EXPECT_THAT(joining, FailsSaying("chmod 600"));
  options.secret_file.clear();
  EXPECT_THAT(joining, FailsSaying("needs LANDFALL_SECRET_FILE"));
}

TEST(Exchange, NeedsNoFiles) {
  constexpr Rank size = 20;
  std::vector<std::string> all(size);
  std::barrier everyone(size);
  auto joinings = start_all(size, [&](Rank rank) {
    const Exchange all_gather = [&, rank](const std::string& mine) {
      all[rank] = mine;
      everyone.arrive_and_wait();
      return all;
    };
    return Options{.rank = rank, .size = size, .exchange = all_gather, .interface = "lo"};
  });
  expect_one_job(joinings);
}

TEST(Exchange, IsChecked) {
  const auto joining_with = [](std::vector<std::string> result) {
    return [=] { join({.size = 2, .exchange = [=](auto) { return result; }, .interface = "lo"}); };
  };
  EXPECT_THAT(joining_with({"one"}), FailsSaying("1 items for 2 ranks"));
  EXPECT_THAT(joining_with({"one", "two"}), FailsSaying("unchanged and in rank order"));
}

}  // namespace
}  // namespace landfall::test

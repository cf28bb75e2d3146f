// Jobs, runs of one job, and users are kept apart.

#include <sys/stat.h>
#include <unistd.h>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "landfall/status.hpp"
#include "membership/log.hpp"
#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/hosts_job.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using namespace bootstrap;
using wire::Purpose;
using wire::Verdict;

wire::Secret secret_of(const Options& options) {
  return open_directory(options, Role::member)->secret();
}

/// How rank 0 of `first` takes a fence from a process that has the secret of `second`.
Result fence_across(const Membership& first, const Membership& second) {
  RpcLoop rpc(first.secret);
  const wire::Greeting answer{.sender = first.roster[0], .job_size = 1};
  rpc.serve(
      first.listeners, [&](const wire::Greeting&) { return Letter{answer}; }, [](Outcome&) {});
  auto asked = std::async(std::launch::async, [&] {
    return ask(first.roster[0].endpoint, second.secret,
               {.job_size = 1, .purpose = wire::Purpose::fence});
  });
  while (asked.wait_for(0s) != std::future_status::ready) rpc.wait_for(1ms);
  return asked.get().result;
}

TEST(Jobs, ThatShareASecretFileRefuseEachOtherHoweverTheyMeet) {
  const JobFiles files;
  const std::string secret = files.write("secret", "the secret of all my jobs");
  const auto by_folder = [&](const char* folder, const char* id) {
    return join(
        {.job_dir = files.path(folder), .secret_file = secret, .job_id = id, .interface = "lo"});
  };
  const auto by_exchange = [&] {
    return join({.exchange = [](const std::string& mine) { return std::vector{mine}; },
                 .secret_file = secret});
  };
  const Membership first = by_folder("first", "A");
  EXPECT_EQ(fence_across(first, first), Result::answered);
  EXPECT_EQ(fence_across(first, by_folder("second", "B")), Result::foreign);
  EXPECT_EQ(fence_across(by_folder("third", ""), by_folder("fourth", "")), Result::foreign);
  EXPECT_EQ(fence_across(by_exchange(), by_exchange()), Result::foreign);
}

TEST(JobFolder, ShowsItsOwnSecretToAnObserverWhoHasAnother) {
  const JobFiles files;
  const Membership member = join(files.by_folder(0, 1));
  Options observer = files.by_folder(0, 1);
  observer.secret_file = files.write("other", "the secret of my other jobs");
  EXPECT_EQ(open_directory(observer, Role::observer)->secret().key, member.secret.key);
}

TEST(JobFolder, ShowsAnObserverTheUsersOwnSecretInIt) {
  const JobFiles files;
  std::filesystem::create_directory(files.path("job"));
  Options options = files.by_folder(0, 1);
  options.secret_file = files.write("job/secret", "a secret of my own choosing");
  const Membership member = join(options);
  EXPECT_EQ(open_directory(options, Role::observer)->secret().key, member.secret.key);
}

TEST(JobFolder, MayBeRemovedOnceTheRosterIsOut) {
  const JobFiles files;
  const auto directory = open_directory(files.by_folder(1, 2), Role::member);
  std::filesystem::remove_all(files.path("job"));
  EXPECT_NO_THROW(directory->mark_founded());
}

TEST(JobFolder, IsPrivateWhateverTheUmask) {
  const JobFiles files;
  const mode_t before = ::umask(0);
  join({.job_dir = files.path("above/job/"), .interface = "lo"});
  ::umask(before);
  EXPECT_EQ(std::filesystem::status(files.path("above/job")).permissions(),
            std::filesystem::perms::owner_all);
}

TEST(JobFolder, TakesNoSecretThatARankDidNotMake) {
  const JobFiles files;
  const auto joining = [&] { join(files.by_folder(0, 1)); };
  std::filesystem::create_directory(files.path("job"));
  files.write("job/secret", "127.0.0.1:7000\n[::1]:7000\n");
  EXPECT_THAT(joining, FailsSaying("was not made by a rank"));
  std::filesystem::remove(files.path("job/secret"));
  std::filesystem::create_symlink(files.write("known", std::string(64, '0')),
                                  files.path("job/secret"));
  EXPECT_THAT(joining, FailsSaying("job/secret", "symbolic links"));
}

TEST(JobFolder, RefusesWhatAnotherUserHasMade) {
  constexpr uid_t other = 61'002;
  const JobFiles files;
  const auto joining = [&] { join(files.by_folder(0, 1)); };
  std::filesystem::create_directory(files.path("job"));
  const std::string secret = files.write("job/secret", std::string(64, '0'));
  if (::chown(secret.c_str(), other, other) != 0) GTEST_SKIP() << "needs root";
  EXPECT_THAT(joining, FailsSaying("job/secret belongs to another user"));
  std::filesystem::remove(secret);
  ASSERT_EQ(::chown(files.path("job").c_str(), other, other), 0);
  EXPECT_THAT(joining, FailsSaying("job belongs to another user"));
}

TEST(Jobs, ASecondOneWithTheSameHostsAndIdEvictsNobody) {
  if (!isolate()) return;
  HostsJob job(3);
  for (const Rank rank : {0, 1, 2}) {
    EXPECT_THAT([&] { job.start_anew(job.files.by_hosts(rank, 3)).get(); },
                FailsSaying("has been used already", "LANDFALL_JOB_ID", "LANDFALL_RESTARTED"));
  }
  for (const auto& node : job.nodes) {
    EXPECT_THAT(inspect(*node).peers, testing::Each(testing::Field(&PeerSnapshot::generation, 0)));
  }
}

TEST(Jobs, ASecondOneInTheSameFolderNeitherEvictsNorHidesARank) {
  const JobFiles files;
  ThreadPool pool(1, WorkerClass::normal);
  auto other =
      std::async(std::launch::async, [&] { return Node::join(files.by_folder(1, 2), pool); });
  const Node node = Node::join(files.by_folder(0, 2), pool);
  const Node peer = other.get();
  const wire::Endpoint listed = await_card(files.by_folder(1, 2));
  EXPECT_THAT([&] { join(files.by_folder(1, 2)); }, FailsSaying("has been used already"));
  EXPECT_EQ(await_card(files.by_folder(1, 2)), listed);
  EXPECT_EQ(inspect(node).peers[1].generation, 0);
}

TEST(Runs, ALeftoverOfAnEarlierOneIsAStranger) {
  if (!isolate()) return;
  const JobFiles files;
  files.write_hosts("localhost:7000 slots=2\n");
  std::vector<Joining> joinings;
  for (const Rank rank : {0, 1}) {
    Options options = files.by_hosts(rank, 2);
    options.job_id = "12.0";
    joinings.push_back(start_joining(options));
  }
  const Membership leftover = std::move(expect_one_job(joinings).back());

  const HostsJob next(2);
  wire::Secret same_name = secret_of(next.files.by_hosts(1, 2));
  same_name.run = leftover.secret.run;
  wire::Member sender = leftover.roster[1];
  sender.generation = 1;
  for (const Purpose purpose : {Purpose::health, Purpose::control, Purpose::fence}) {
    const wire::Greeting greeting{.sender = sender, .job_size = 2, .purpose = purpose};
    EXPECT_EQ(ask({loopback_address, 24'600}, same_name, greeting).result, Result::foreign);
  }
  EXPECT_EQ(inspect(*next.nodes[0]).peers[1].generation, 0);
}

TEST(Runs, ALeftoverThatCallsDoesNotCaptureTheNextOne) {
  if (!isolate()) return;
  HostsJob old(2);
  old.nodes[1].reset();
  Options moved = old.files.by_hosts(1, 2);
  moved.hosts_file = old.files.write("moved", "localhost\n127.0.0.9:7000\n");
  const Node leftover = old.start(moved).get();
  Options options = old.files.by_hosts(0, 2);
  options.job_id = "12.0";
  const wire::Greeting question{.target_rank = 1, .job_size = 2, .purpose = Purpose::roster};
  const wire::Member sender =
      ask(*parse_endpoint("127.0.0.9:7000"), secret_of(options), question).message.greeting.sender;
  ASSERT_EQ(sender.generation, 1);
  old.nodes[0].reset();

  const FreshHost without_marks;
  std::vector<Joining> joinings;
  joinings.push_back(start_joining(options));
  // As the leftover does by itself if rank 0 has crashed.
  ASSERT_TRUE(eventually([&] {
    const wire::Greeting call{.sender = sender, .job_size = 2, .purpose = Purpose::health};
    return ask({loopback_address, 24'600}, secret_of(options), call).is(Verdict::joining);
  }));
  ASSERT_EQ(joinings.front().wait_for(2500ms), std::future_status::timeout);
  options.rank = 1;
  joinings.push_back(start_joining(options));
  EXPECT_EQ(expect_one_job(joinings).front().roster[0].generation, 0);
}

TEST(Runs, AFenceThatWasMeantForAnEarlierOneChangesNothing) {
  const JobFiles files;
  std::vector<Joining> joinings;
  joinings.push_back(start_joining(files.by_folder(0, 2)));
  const wire::Greeting fence{
      .sender = {.life = 7, .generation = 1, .rank = 1}, .job_size = 2, .purpose = Purpose::fence};
  EXPECT_TRUE(ask(await_card(files.by_folder(0, 2)), secret_of(files.by_folder(0, 2)), fence)
                  .is(Verdict::joining));
  joinings.push_back(start_joining(files.by_folder(1, 2)));
  EXPECT_EQ(expect_one_job(joinings).front().roster[1].generation, 0);
}

Options restarted(Options options) {
  options.restarted = true;
  options.peer_timeout = 500ms;
  return options;
}

TEST(Runs, RanksThatHaveAllRestartedDoNotStartANewOne) {
  if (!isolate()) return;
  HostsJob job(2);
  for (auto& node : job.nodes) node.reset();
  std::array restarts{job.start(job.files.by_hosts(0, 2)), job.start(job.files.by_hosts(1, 2))};
  // The first to find that out ends, and its parent retires it.
  for (Rank rank = 0;; rank = 1 - rank) {
    if (restarts.at(rank).wait_for(10ms) != std::future_status::ready) continue;
    job.log->retire({&rank, 1});
    break;
  }
  for (auto& restart : restarts)
    EXPECT_THAT([&] { restart.get(); }, FailsSaying("its job has ended"));
}

TEST(Runs, ARankThatRestartedBeforeTheOthersCameWaitsForThem) {
  if (!isolate()) return;
  const JobFiles files;
  files.write_hosts("localhost slots=2\n");
  std::vector<Joining> joinings;
  joinings.push_back(start_joining(restarted(files.by_hosts(0, 2))));
  EXPECT_EQ(joinings.front().wait_for(2s), std::future_status::timeout);
  joinings.push_back(start_joining(files.by_hosts(1, 2)));
  expect_one_job(joinings);
}

TEST(Rejoin, IsNotUndoneByAProcessThatDiedInTheMiddleOfItsFence) {
  if (!isolate()) return;
  HostsJob job(3);
  job.nodes[2].reset();
  Options options = job.files.by_hosts(2, 3);
  options.job_id = "12.0";
  wire::Greeting fence{.target_rank = 1, .job_size = 3, .purpose = Purpose::join};
  const wire::Endpoint rank_1{loopback_address, 24'601};
  fence.sender = ask(rank_1, secret_of(options), fence).message.enclosed<wire::Member>().at(2);
  fence.sender.life = 7;
  ++fence.sender.generation;
  fence.purpose = Purpose::fence;
  options.keeper = job.log->address();
  membership::Log log(membership::storage_of(options));
  log.append([&]() -> std::optional<membership::Entry> {
    if (log.jobs().front().has_named(fence.sender.life)) return std::nullopt;
    return membership::Entry{membership::Entry::Kind::replace, {fence.sender}};
  });
  ASSERT_TRUE(ask(rank_1, secret_of(options), fence).is(Verdict::accepted));

  const Node replacement = job.start(job.files.by_hosts(2, 3)).get();
  EXPECT_EQ(replacement.generation(), 2);
  for (const Rank rank : {0, 1}) EXPECT_TRUE(learns(*job.nodes[rank], {0, 0, 2}));
}

TEST(Rejoin, AReplacedProcessGivesNoRosterAndAcknowledgesNoFence) {
  if (!isolate()) return;
  HostsJob job(2);
  const Inbox<PeerEvent> events;
  job.nodes[1]->on_peer_event(events);
  const Node replacement = job.start(job.files.by_hosts(1, 2)).get();
  await_event(events, PeerEvent::Kind::replaced, 1);

  Options options = job.files.by_hosts(0, 2);
  options.job_id = "12.0";
  for (const Purpose purpose : {Purpose::join, Purpose::fence}) {
    const wire::Greeting greeting{.sender = {.life = 7, .generation = 1},
                                  .target_rank = 1,
                                  .job_size = 2,
                                  .purpose = purpose};
    EXPECT_TRUE(
        ask({loopback_address, 24'601}, secret_of(options), greeting).is(Verdict::wrong_peer));
  }
  const RankStatus status = ask_status(options, patience).at(1);
  EXPECT_EQ(status.address, inspect(*job.nodes[0]).peers[1].address);
}

}  // namespace
}  // namespace landfall::test

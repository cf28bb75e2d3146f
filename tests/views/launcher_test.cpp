// What `landfall run` does for a job that outlives its ranks, and for one that is aborted.

#include <fmt/ranges.h>

#include <csignal>

#include "landfall/checkpoints.hpp"
#include "tests/launch/run_on_hosts.hpp"
#include "tests/views/views.hpp"

namespace landfall::launch {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

class Recovering : public RunOnHosts {
 protected:
  static bool is_rank() { return current_environment().contains("LANDFALL_RANK"); }

  static Command with_this_test(const Command& arguments) {
    const std::string name = testing::UnitTest::GetInstance()->current_test_info()->name();
    return wrapped(arguments, {"--", this_program(), "--gtest_filter=Recovering." + name});
  }

  static void note(const std::string& line) {
    std::ofstream(current_environment().at("WORK") + "/notes", std::ios::app) << line + '\n';
  }
  [[nodiscard]] std::vector<std::string> notes() const {
    return lines_of(contents_of(file("notes")));
  }

  /// In view K, the rank `victims[K - 1]` gets the signal. The lowest member notes each view.
  static void lose(const std::vector<Rank>& victims, int signal_number,
                   bool takes_its_agent = false) {
    ThreadPool pool(1, WorkerClass::normal);
    const Options options = Options::from_environment();
    ASSERT_TRUE(options.recovers);
    const Node node = Node::join(options, pool);
    if (node.generation() > 0) note("on " + current_environment()["HOST"]);
    for (;;) {
      const View view = test::next_view(node);
      if (node.rank() == view.members().front())
        note(fmt::format("{}: {}", view.number(), fmt::join(view.members(), " ")));
      if (test::sum_of_ranks(view) && view.number() > victims.size()) return;
      if (node.rank() == victims.at(view.number() - 1)) {
        if (takes_its_agent) ::kill(::getppid(), signal_number);
        std::raise(signal_number);
      }
      test::until_its_end(view).wait();
    }
  }

  static Command in_two_stages(const Command& options) {
    const char* script = R"(export LANDFALL_INTERFACE=${HOST:-lo}
        LANDFALL_STAGE=a "$@" && LANDFALL_STAGE=b "$@")";
    Command arguments = with_this_test(options);
    arguments.insert(arguments.end() - 2, {"sh", "-c", script, "sh"});
    return arguments;
  }

  static void lose_in_first_stage(Rank victim) {
    lose(current_environment()["LANDFALL_STAGE"] == "a" ? std::vector{victim} : std::vector<Rank>(),
         SIGKILL);
  }

  /// Rank 1 calls `then` just after `finish`, in the first stage.
  static void finish_and(const std::function<void()>& then) {
    ThreadPool pool(1, WorkerClass::normal);
    const Node node = Node::join(Options::from_environment(), pool);
    Checkpoints checkpoints(node);
    for (Error error{ErrorCode::revoked}; error;) {
      const View view = test::next_view(node);
      error = block_on<Restored>([&](auto done) {
                checkpoints.restore(view, {}, std::move(done));
              }).error;
      if (!error)
        error = block_on([&](Callback done) { checkpoints.finish(std::move(done)); }).error;
    }
    const std::string stage = current_environment()["LANDFALL_STAGE"];
    note(fmt::format("rank {} finished {}", node.rank(), stage));
    if (node.rank() == 1 && stage != "b") then();
  }

  /// Each rank calls `then` once all have joined, and goes on for good.
  static void join_and(const std::function<void(const Node&)>& then) {
    ThreadPool pool(1, WorkerClass::normal);
    const Node node = Node::join(Options::from_environment(), pool);
    block_on([&](Callback done) { node.barrier(std::move(done)); });
    then(node);
    std::this_thread::sleep_for(patience);
  }

  [[nodiscard]] std::size_t times_printed(const std::string& text) const {
    return std::ranges::count_if(lines_of(errors()), [&](const std::string& line) {
      return line.find(text) != std::string::npos;
    });
  }
};

TEST_F(Recovering, ARestartCostsOneView) {
  if (is_rank()) return lose({0, 2}, SIGKILL);
  EXPECT_EQ(run(with_this_test({"-n", "3", "--restart"})), 0) << errors();
  EXPECT_THAT(notes(), ElementsAre("1: 0 1 2", "on ", "2: 0 1 2", "on ", "3: 0 1 2"));
}

TEST_F(Recovering, ShrinksOnceItsRestartsAreUsedUp) {
  if (is_rank()) return lose({1, 0}, SIGKILL);
  EXPECT_EQ(run(with_this_test(
                {"-n", "3", "--link=10gbit", "--restart", "--max-restarts=1", "--min-ranks=2"})),
            0)
      << errors();
  EXPECT_THAT(notes(), ElementsAre("1: 0 1 2", "on ", "2: 0 1 2", "3: 1 2"));
}

TEST_F(Recovering, FailsBelowItsLeastNumberOfRanks) {
  if (is_rank()) return lose({1, 0}, SIGKILL);
  EXPECT_EQ(run(with_this_test({"-n", "3", "--min-ranks=2"})), 128 + SIGKILL);
  EXPECT_THAT(notes(), Contains("2: 0 2"));
}

TEST_F(Recovering, FailsIfARankDiesUnnoticedInTheLastView) {
  if (is_rank()) {
    ThreadPool pool(1, WorkerClass::normal);
    const Node node = Node::join(Options::from_environment(), pool);
    test::sum_of_ranks(test::next_view(node));
    if (node.rank() == 1) std::raise(SIGKILL);
    return;
  }
  EXPECT_EQ(run(with_this_test({"-n", "2", "--min-ranks=1"})), 128 + SIGKILL);
  EXPECT_THAT(errors(), HasSubstr("its work may be missing"));
}

TEST_F(Recovering, FailsIfARankIsKilledAfterTheFinalCommit) {
  if (is_rank()) return finish_and([] { std::raise(SIGKILL); });
  for (const char* option : {"--min-ranks=3", "--restart", "--min-ranks=2"}) {
    EXPECT_EQ(run(with_this_test({"-n", "3", option})), 128 + SIGKILL) << errors();
    EXPECT_THAT(errors(), HasSubstr("after the final commit"));
    EXPECT_THAT(errors(), HasSubstr("its work may be missing"));
  }
  for (const char* option : {"--restart", "--spare-hosts=1"})
    EXPECT_EQ(run(on_hosts(with_this_test({option})), isolate), 128 + SIGKILL) << errors();
}

TEST_F(Recovering, FailsIfARankFailsByItselfAfterTheWorkIsDone) {
  if (is_rank()) return finish_and([] { std::_Exit(7); });
  EXPECT_EQ(run(with_this_test({"-n", "3", "--restart"})), 7) << errors();
}

TEST_F(Recovering, FailsAScriptThatIsKilledAfterAStagesFinalCommit) {
  if (is_rank()) return finish_and([] { std::raise(SIGKILL); });
  for (const char* option : {"--restart", "--min-ranks=2"}) {
    EXPECT_EQ(run(in_two_stages({"-n", "3", option})), 128 + SIGKILL) << errors();
    EXPECT_THAT(notes(), Not(Contains(HasSubstr("finished b"))));
  }
}

/// A stopped agent's ssh stays, as that to a lost host does.
TEST_F(Recovering, MovesASilentRankToASpareHostAndRetiresTheNext) {
  if (is_rank()) return lose({1, 2}, SIGSTOP, /*takes_its_agent=*/true);
  std::ofstream(file("hosts")) << "127.0.0.2\n127.0.0.3\n127.0.0.4\n127.0.0.5\n";
  const Command options{"--restart", "--spare-hosts=1", "--min-ranks=2"};
  EXPECT_EQ(run(on_hosts(with_this_test(options)),
                std::string("export LANDFALL_PEER_TIMEOUT=2s; ") + isolate),
            0)
      << errors();
  EXPECT_THAT(notes(), ElementsAre("1: 0 1 2", "on 127.0.0.5", "2: 0 1 2", "3: 0 1"));
}

TEST_F(Recovering, RestartsAStoppedRankOnAHostThatSaysSo) {
  if (is_rank()) return lose({1}, SIGSTOP);
  EXPECT_EQ(run(on_hosts(with_this_test({"--restart", "--min-ranks=2"})),
                std::string("export LANDFALL_PEER_TIMEOUT=2s; ") + isolate),
            0)
      << errors();
  EXPECT_THAT(errors(), HasSubstr("was retired; restarting it"));
  EXPECT_THAT(notes(), ElementsAre("1: 0 1 2", "on 127.0.0.2", "2: 0 1 2"));
}

/// The restarted rank stands for one on a host that only ssh still reaches.
TEST_F(Recovering, EndsWithoutARestartThatNeverGetsBackIn) {
  if (is_rank()) {
    while (Options::from_environment().restarted) std::this_thread::sleep_for(patience);
    return lose({2}, SIGKILL);
  }
  EXPECT_EQ(run(on_hosts(with_this_test({"--restart", "--fan-out=2"})), isolate), 0) << errors();
  EXPECT_THAT(notes(), ElementsAre("1: 0 1 2", "2: 0 1"));
  EXPECT_THAT(errors(), HasSubstr("before rank 2 could rejoin it"));
}

TEST_F(Recovering, MovesARankWhoseRestartFailsToGetBackIn) {
  if (is_rank()) {
    const Options options = Options::from_environment();
    const std::string work = current_environment().at("WORK");
    if (options.restarted && current_environment()["HOST"] == "127.0.0.3") {
      eventually([&] { return std::filesystem::exists(work + "/notes"); });
      std::_Exit(1);
    }
    ThreadPool pool(1, WorkerClass::normal);
    const Node node = Node::join(options, pool);
    for (View view = test::next_view(node);; view = test::next_view(node)) {
      test::sum_of_ranks(view);
      if (view.members().size() == 1) note("alone");
      if (view.members().size() == 2 && view.generation_of(1) > 0) break;
      if (node.rank() == 1) std::raise(SIGKILL);
      test::until_its_end(view).wait();
    }
    if (node.rank() == 1) note("on " + current_environment()["HOST"]);
    return;
  }
  std::ofstream(file("hosts")) << "127.0.0.2\n127.0.0.3\n127.0.0.4\n";
  EXPECT_EQ(run(on_hosts(with_this_test({"--restart", "--spare-hosts=1"})), isolate), 0)
      << errors();
  EXPECT_THAT(notes(), ElementsAre("alone", "on 127.0.0.4"));
  EXPECT_EQ(times_printed("restarting it"), 1U) << errors();
}

/// A view goes on without rank 1, which has closed its node. Its host is well.
TEST_F(Recovering, TreatsARankThatHasClosedLikeAnyOther) {
  if (is_rank()) {
    ThreadPool pool(1, WorkerClass::normal);
    Node node = Node::join(Options::from_environment(), pool);
    test::sum_of_ranks(test::next_view(node));
    if (node.generation() > 0) return note("on " + current_environment()["HOST"]);
    const std::string work = current_environment().at("WORK");
    if (node.rank() == 1) {
      node.close();
      eventually([&] { return std::filesystem::exists(work + "/notes"); });
      std::this_thread::sleep_for(1s);
      std::_Exit(5);
    }
    const View alone = test::next_view(node);
    note("alone");
    if (std::filesystem::exists(work + "/end-first")) return;
    test::until_its_end(alone).wait();
    test::sum_of_ranks(test::next_view(node));
    return;
  }
  std::ofstream(file("hosts")) << "127.0.0.2\n127.0.0.3\n127.0.0.4\n";
  EXPECT_EQ(run(on_hosts(with_this_test({"--restart", "--spare-hosts=1"})), isolate), 0)
      << errors();
  EXPECT_THAT(notes(), ElementsAre("alone", "on 127.0.0.3"));

  remove(file("notes"));
  std::ofstream(file("end-first")).close();
  EXPECT_EQ(run(with_this_test({"-n", "2"})), 5) << errors();
}

/// Each host is an address of the loopback, to which its ranks keep.
TEST_F(Recovering, StartsALaterStageWithARootThatHasMoved) {
  if (is_rank()) return lose_in_first_stage(0);
  std::ofstream(file("hosts")) << "127.0.0.2\n127.0.0.3\n127.0.0.4\n";
  EXPECT_EQ(run(on_hosts(in_two_stages({"--spare-hosts=1"})), isolate), 0)
      << contents_of(file("out"));
  EXPECT_EQ(notes().back(), "1: 0 1");
}

/// They are the root of the tree over which ranks gather, and the parent of rank 17.
TEST_F(Recovering, StartsALaterStageWithoutTheRanksThatItHasLeftOut) {
  if (is_rank()) {
    const bool is_first = current_environment()["LANDFALL_STAGE"] == "a";
    return lose(is_first ? std::vector<Rank>{0, 1} : std::vector<Rank>{5}, SIGKILL);
  }
  EXPECT_EQ(run(in_two_stages({"-n", "18", "--min-ranks=15"})), 0) << contents_of(file("out"));
  EXPECT_THAT(notes(), Contains("1: 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17"));
  EXPECT_EQ(notes().back(), "2: 2 3 4 6 7 8 9 10 11 12 13 14 15 16 17");
}

TEST_F(Recovering, StartsALaterStageOnHostsWithoutALostOne) {
  if (is_rank()) return lose_in_first_stage(0);
  std::ofstream(file("hosts")) << "127.0.0.2\n127.0.0.3\n127.0.0.4\n";
  EXPECT_EQ(run(on_hosts(in_two_stages({"--min-ranks=2"})), isolate), 0)
      << contents_of(file("out"));
  EXPECT_EQ(notes().back(), "1: 1 2");
}

TEST_F(Recovering, RefusesWhatItCannotGive) {
  EXPECT_NE(run({"-n", "2", "--min-ranks=3", "true"}), 0);
  EXPECT_THAT(errors(), HasSubstr("--min-ranks"));
  EXPECT_NE(run(on_hosts({"--spare-hosts=2", "true"})), 0);
  EXPECT_THAT(errors(), HasSubstr("no host left"));
}

TEST_F(Recovering, NotFromAnAbortByEveryRankAtOnce) {
  if (is_rank()) return join_and([](const Node& node) { node.abort(42, "100% wrong"); });
  EXPECT_EQ(run(on_hosts(with_this_test({"--restart"})), isolate), 42);
  EXPECT_EQ(times_printed("100% wrong"), 1U) << errors();
  EXPECT_THAT(errors(), Not(HasSubstr("restarting")));
}

TEST_F(Recovering, NotFromTheAbortCommand) {
  if (is_rank()) return join_and([](const Node&) { note("working"); });
  start(with_this_test({"-n", "3", "--restart", "--job-dir", file("job")}));
  ASSERT_TRUE(eventually([&] { return notes().size() == 3; }));
  run_command({LANDFALL_COMMAND, "abort", file("job"), "--code=9", "--cause", "the wrong {input}"});
  EXPECT_EQ(finish(), 9);
  EXPECT_THAT(lines_of(errors()), ElementsAre("landfall: the job is aborted: the wrong {input}"));
}

TEST_F(Recovering, NotFromTheAbortCommandForAJobOnHosts) {
  if (is_rank()) {
    return join_and([](const Node& node) {
      if (node.rank() != 0) return;
      // The job has a network of its own, so the commands run here, but without its variables.
      const std::string job = current_environment()["WORK"] + "/job";
      note(run_command({"env", "-i", LANDFALL_COMMAND, "status", job}));
      run_command({"env", "-i", LANDFALL_COMMAND, "abort", job, "--code=9", "--cause=enough"});
    });
  }
  EXPECT_EQ(run(on_hosts(with_this_test({"--restart", "--job-dir", file("job")})), isolate), 9);
  EXPECT_THAT(errors(), HasSubstr("the job is aborted: enough"));
  EXPECT_THAT(notes(), Contains(HasSubstr("3 running")));
  EXPECT_FALSE(exists(file("job")));
}

/// Nothing but the caller can tell the others here.
TEST(Abort, ReachesEveryRankWithinASecondWithNoLauncher) {
  if (current_environment().contains("LANDFALL_RANK")) {
    ThreadPool pool(1, WorkerClass::normal);
    const Node node = Node::join(Options::from_environment(), pool);
    block_on([&](Callback done) { node.barrier(std::move(done)); });
    if (node.rank() == 5) node.abort(256 + 7, "enough");
    std::this_thread::sleep_for(patience);
  }
  LocalJob job({.ranks = 12,
                .command = {this_program(), "--gtest_filter=Abort.*"},
                .output = Output::captured});
  ASSERT_TRUE(eventually([&] { return job.errors(5).find("enough") != std::string::npos; }));
  const Clock::time_point aborted_at = Clock::now();
  for (Rank rank = 0; rank < job.size(); ++rank)
    EXPECT_EQ(job.wait(rank, patience).value_or(Exit{}).code, 7) << job.errors(rank);
  EXPECT_LT(Clock::now() - aborted_at, 1s);
}

}  // namespace
}  // namespace landfall::launch

// Ranks that join, stop and fail under `landfall run --hosts`.

#include <unistd.h>

#include <csignal>
#include <future>

#include "landfall/landfall.hpp"
#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

using testing::Not;
using testing::UnorderedElementsAre;

class RemoteRank : public RunOnHosts {
 protected:
  /// Gets the rank's options, and whether this is the rank's first process. Returns its exit code.
  using Body = std::function<int(const Options&, ReadyQueue&, bool)>;

  /// Runs the test again as each rank, which plays `body`. Returns the launcher's exit code.
  int run_ranks(const Command& arguments, const Body& body, const char* prelude = isolate) {
    if (current_environment().contains("LANDFALL_RANK")) play(body);
    const std::string name = testing::UnitTest::GetInstance()->current_test_info()->name();
    return run(on_hosts(wrapped(arguments, {this_program(), "--gtest_filter=RemoteRank." + name})),
               prelude);
  }

  /// In a rank, what `file` is in the test.
  static std::filesystem::path shared(const std::string& name) {
    return std::filesystem::path(current_environment().at("WORK")) / name;
  }

  static void record(const Node& node) {
    std::ofstream(shared("joins"), std::ios::app)
        << node.rank() << '.' << node.generation() << '\n';
  }
  [[nodiscard]] std::vector<std::string> joins() const {
    return lines_of(contents_of(file("joins")));
  }

  static int stop_rank_1(const Options& options, ReadyQueue& queue, bool is_first) {
    std::promise<void> replaced;
    const Node node = Node::join(options, queue);
    record(node);
    if (node.rank() == 1) return is_first ? ::kill(0, SIGSTOP) : 0;
    node.on_peer_event([&](const PeerEvent& event) {
      if (event.kind == PeerEvent::Kind::ready) replaced.set_value();
    });
    node.receive(1, 0, std::span<std::byte>{}, [](const Completion&) {});
    return replaced.get_future().wait_for(patience) == std::future_status::ready ? 0 : 1;
  }

 private:
  [[noreturn]] static void play(const Body& body) {
    ThreadPool pool(1, WorkerClass::normal);
    const Options options = Options::from_environment();
    const bool is_first = create_directory(shared("started-" + std::to_string(options.rank)));
    try {
      std::exit(
          body(options, pool, is_first));  // NOLINT(concurrency-mt-unsafe): no other thread exits
    } catch (const Exception& error) {
      std::fputs(error.what(), stderr);
      std::_Exit(2);
    }
  }
};

TEST_F(RemoteRank, ThatHasStoppedIsReplaced) {
  EXPECT_EQ(run_ranks({"-n", "2", "--restart", "--"}, stop_rank_1), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("0.0", "1.0", "1.1"));
  EXPECT_THAT(errors(), HasSubstr("rank 1 does not answer, since it stays stopped"));
  EXPECT_THAT(errors(), Not(HasSubstr("landfall: rank 0")));
}

TEST_F(RemoteRank, IsReplacedOnALoneHostThatKnowsItsNameAsLoopbackAndNamesAnotherNetwork) {
  std::ofstream(file("hosts")) << "anna slots=2\n";
  std::ofstream(file("names-here")) << "10.9.0.1 anna\n";
  std::ofstream(file("names-there")) << "127.0.1.1 anna\n";
  std::ofstream(file("remote")) << R"(exec unshare --mount \
      sh -c 'mount --bind "$WORK/names-there" /etc/hosts && exec sh -c "$0"' "$2")";
  const char* networks = R"(export LANDFALL_INTERFACE=10.64.0.1
      set -- unshare --map-root-user --net --mount sh -c '/sbin/ip link set lo up &&
          for net in 9 64; do /sbin/ip addr add 10.$net.0.1/24 dev lo; done &&
          mount --bind "$WORK/names-here" /etc/hosts && exec "$@"' sh "$@")";
  EXPECT_EQ(run_ranks({"--restart", "--"}, stop_rank_1, networks), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("0.0", "1.0", "1.1"));
}

TEST_F(RemoteRank, StartsNoNewJobIfAllFailJustAfterJoining) {
  const auto body = [](Options options, ReadyQueue& queue, bool is_first) {
    const auto have_all_closed = [] { return exists(shared("0")) && exists(shared("1")); };
    if (!is_first) eventually(have_all_closed);
    if (!is_first) options.peer_timeout = 500ms;
    record(Node::join(options, queue));
    create_directory(shared(std::to_string(options.rank)));
    return 1;
  };
  EXPECT_EQ(run_ranks({"-n", "2", "--restart", "--max-restarts=2", "--"}, body), 2);
  EXPECT_THAT(joins(), UnorderedElementsAre("0.0", "1.0"));
  EXPECT_THAT(errors(), HasSubstr("its job has ended"));
}

TEST_F(RemoteRank, JoinsAfterAllWereKilledBeforeTheyHadJoined) {
  const auto body = [](const Options& options, ReadyQueue& queue, bool is_first) {
    if (is_first) std::raise(SIGKILL);
    record(Node::join(options, queue));
    return 0;
  };
  EXPECT_EQ(run_ranks({"-n", "2", "--restart", "--max-restarts=2", "--"}, body), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("0.0", "1.0"));
}

/// Rank 0 finishes, and the two others fail. Their restarts have no job left to join.
TEST_F(RemoteRank, ThatFailsBesideAnotherAfterTheJobHasClosedWaitsForNoTimeout) {
  const auto body = [](Options options, ReadyQueue& queue, bool is_first) {
    options.join_timeout = 1h;
    if (!is_first) options.peer_timeout = 500ms;
    record(Node::join(options, queue));
    eventually([] { return lines_of(contents_of(shared("joins"))).size() >= 3; });
    return options.rank > 0 ? 1 : 0;
  };
  EXPECT_EQ(run_ranks({"--restart", "--max-restarts=2", "--"}, body), 2) << errors();
  EXPECT_THAT(errors(), HasSubstr("its job has ended"));
}

constexpr const char* two_stages = R"(LANDFALL_STAGE=1 "$@" && LANDFALL_STAGE=2 "$@")";

TEST_F(RemoteRank, OfTheNextProgramWaitsForTheOneBeforeToEnd) {
  const auto body = [](const Options& options, ReadyQueue& queue, bool is_first) {
    if (!is_first) create_directory(shared("next"));
    const Node node = Node::join(options, queue);
    record(node);
    if (!is_first || node.rank() != 0) return 0;
    eventually([] { return exists(shared("next")); });
    std::this_thread::sleep_for(500ms);
    return 0;
  };
  EXPECT_EQ(run_ranks({"-n", "2", "--", "sh", "-c", two_stages, "sh"}, body), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("0.0", "1.0", "0.0", "1.0"));
}

TEST_F(RemoteRank, OfTheNextProgramWaitsAfterARestartToo) {
  const auto body = [](const Options& options, ReadyQueue& queue, bool is_first) {
    if (options.rank == 1 && exists(shared("replaced"))) create_directory(shared("next"));
    const Node node = Node::join(options, queue);
    record(node);
    if (node.rank() == 1 && is_first) {
      eventually([] { return lines_of(contents_of(shared("joins"))).size() == 2; });
      std::raise(SIGKILL);
    }
    if (node.rank() == 1) create_directory(shared("replaced"));
    if (!is_first) return 0;
    eventually([] { return exists(shared("next")); });
    std::this_thread::sleep_for(500ms);
    return 0;
  };
  EXPECT_EQ(run_ranks({"-n", "2", "--restart", "--", "sh", "-c", two_stages, "sh"}, body), 0)
      << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("0.0", "1.0", "1.1", "0.0", "1.0"));
}

TEST_F(RemoteRank, ThatHasBeenRestartedComesBackWhenItsScriptSaysSo) {
  const auto body = [](const Options& options, ReadyQueue& queue, bool is_first) {
    const Node node = Node::join(options, queue);
    record(node);
    if (node.generation() == 2) create_directory(shared("back"));
    if (node.rank() == 0) eventually([] { return exists(shared("back")); });
    return node.rank() == 1 && is_first ? 1 : 0;
  };
  const char* script = R"(export LANDFALL_STAGE=only
      "$@" && { [ $LANDFALL_RANK = 0 ] || LANDFALL_RESTARTED=1 "$@"; })";
  EXPECT_EQ(
      run_ranks({"-n", "2", "--restart", "--max-restarts=1", "--", "sh", "-c", script, "sh"}, body),
      0)
      << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("0.0", "1.0", "1.1", "1.2"));
}

TEST_F(RemoteRank, ThatFailsBetweenTwoProgramsJoinsTheSecond) {
  const auto body = [](const Options& options, ReadyQueue& queue, bool /*is_first*/) {
    record(Node::join(options, queue));
    return 0;
  };
  const char* script =
      R"(if mkdir "$WORK/ran$LANDFALL_RANK"; then LANDFALL_STAGE=one "$@"; touch "$WORK/$LANDFALL_RANK"
      until [ -e "$WORK/0" ]; do sleep 0.05; done; [ $LANDFALL_RANK = 0 ] || exit; fi
      LANDFALL_STAGE=two "$@")";
  EXPECT_EQ(
      run_ranks({"-n", "2", "--restart", "--max-restarts=1", "--", "sh", "-c", script, "sh"}, body),
      0)
      << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("0.0", "1.0", "0.0", "1.0"));
}

TEST_F(RemoteRank, ThatFailsInItsSecondProgramDoesNotBringTheFirstIntoThatJob) {
  const auto body = [](const Options& options, ReadyQueue& queue, bool is_first) {
    const Node node = Node::join(options, queue);
    record(node);
    if (is_first) return 0;
    if (node.rank() == 1) return 1;
    eventually([] { return exists(shared("over")); });
    return 0;
  };
  const char* script =
      R"(LANDFALL_STAGE=one "$@" || { touch "$WORK/over"; exit 7; }; LANDFALL_STAGE=two "$@")";
  EXPECT_EQ(
      run_ranks({"-n", "2", "--restart", "--max-restarts=1", "--", "sh", "-c", script, "sh"}, body),
      7);
  EXPECT_THAT(errors(), HasSubstr("its job has ended"));
}

TEST_F(RemoteRank, ThatJoinsInTheMiddleOfALineLeavesNoTraceInIt) {
  const auto body = [](const Options& options, ReadyQueue& queue, bool /*is_first*/) {
    std::fputs("joining: ", stderr);
    record(Node::join(options, queue));
    std::fputs("done\n", stderr);
    return 0;
  };
  EXPECT_EQ(run_ranks({"-n", "1", "--restart", "--"}, body), 0);
  EXPECT_EQ(errors(), "[0] joining: done\n");
}

TEST_F(RemoteRank, InAGroupOrSessionOfItsOwnGetsSignalsAndEndsWithTheLauncher) {
  const Command rank{"sh", "-c", R"(trap 'echo told' USR1; echo $$ >>"$WORK/pids"; echo up
                                    while :; do sleep 0.05; done)"};
  for (const Command& wrapper :
       {Command{"setsid"}, Command{"bash", "-c", R"(set -m; trap : USR1; "$@"; exit)", "-"}}) {
    start(on_hosts(wrapped({"-n", "1", "--"}, wrapped(wrapper, rank))));
    ASSERT_TRUE(await_lines(1)) << errors();
    launcher->signal(SIGUSR1);
    ASSERT_TRUE(await_lines(2)) << errors();
    launcher->signal(SIGKILL);
    expect_nothing_left();
  }
}

TEST_F(RemoteRank, UnderTimeoutGetsTheLaunchersSignal) {
  start(on_hosts({"-n", "1", "--", "timeout", "100", "sh", "-c", lingering_rank}));
  ASSERT_TRUE(await_lines(1)) << errors();
  launcher->signal(SIGTERM);
  EXPECT_EQ(finish(), 128 + SIGTERM);
  EXPECT_THAT(errors(), Not(HasSubstr("ending")));
  expect_nothing_left();
}

}  // namespace
}  // namespace landfall::launch

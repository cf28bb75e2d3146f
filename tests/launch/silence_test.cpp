// The launcher and a host lose each other, and their connection stays open.

#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

/// The files `cut-down` and `cut-up` each hold up one direction of the connections that are older
/// than they. An agent cannot call the launcher, unless the file `callable` exists.
class Silence : public RunOnHosts {
 protected:
  Silence() {
    std::ofstream(file("link.py")) << R"(if True:
        import os, subprocess, sys, threading, time
        pipe = subprocess.PIPE
        far = subprocess.Popen(["sh", "-c", sys.argv[1]], bufsize=0, stdin=pipe, stdout=pipe,
                               stderr=pipe, start_new_session=True)
        def carry(source, sink, name):
            cut = os.environ["WORK"] + "/" + name
            is_older = not os.path.exists(cut)
            while data := os.read(source, 4096):
                while is_older and os.path.exists(cut): time.sleep(0.05)
                os.write(sink, data)
        threading.Thread(target=carry, args=(0, far.stdin.fileno(), "cut-down"), daemon=True).start()
        errors = threading.Thread(target=carry, args=(far.stderr.fileno(), 2, "cut-up"))
        errors.start()
        carry(far.stdout.fileno(), 1, "cut-up")
        errors.join()
        os._exit(far.wait()))";
    std::ofstream(file("remote"))
        << R"([ -e "$WORK/callable" ] || apart="unshare --map-root-user --net"
        exec $apart python3 "$WORK/link.py" "/sbin/ip link set lo up; $2")";
  }

  void start_and_cut(const Command& directions, const Command& options = {}) {
    const char* rank = R"([ "$LANDFALL_RESTARTED" ] && exec touch "$WORK/restarted"
        echo $$ >>"$WORK/pids"; echo up; until [ -e "$WORK/over" ]; do sleep 0.5; done)";
    start(on_hosts(wrapped(options, {"--agents=yes", "-n", "2", "--", "sh", "-c", rank})), isolate);
    ASSERT_TRUE(await_lines(2)) << errors();
    std::this_thread::sleep_for(2s);  // For the host's first pulse.
    for (const std::string& direction : directions) std::ofstream(file(direction)).close();
    cut_at_ = Clock::now();
  }

  void expect_the_deadline() const {
    EXPECT_THAT(Clock::now() - cut_at_, testing::AllOf(testing::Gt(25s), testing::Lt(40s)));
  }

 private:
  using Clock = std::chrono::steady_clock;
  Clock::time_point cut_at_;
};

TEST_F(Silence, OfTheLauncherHasAHostEndItsRanks) {
  start_and_cut({"cut-down"});
  expect_nothing_left();
  expect_the_deadline();
}

TEST_F(Silence, OfAHostFailsItsRanksAndTheirRestartsGetANewConnection) {
  start_and_cut({"cut-up"}, {"--restart"});
  ASSERT_TRUE(eventually([&] { return errors().find("with code 255") != std::string::npos; }));
  expect_the_deadline();
  ASSERT_TRUE(eventually([&] { return exists(file("restarted")); })) << errors();
  remove(file("cut-up"));
  std::ofstream(file("over")).close();
  EXPECT_EQ(finish(), 0);
}

TEST_F(Silence, OfSshEndsNothingOnceTheAgentHasCalled) {
  std::ofstream(file("callable")).close();
  start_and_cut({"cut-down", "cut-up"});
  std::this_thread::sleep_for(36s);
  std::ofstream(file("over")).close();
  EXPECT_EQ(finish(), 0) << errors();
  EXPECT_EQ(errors(), "");
}

TEST_F(Silence, BehindUnreadOutputEndsNothingThoughNoCallGetsThrough) {
  start(on_hosts({"--agents=yes", "-n", "2", "--", "sh", "-c",
                  R"(yes $(printf %0999d 0) | head -n 20000 >&2)"}),
        R"(mkfifo "$WORK/unread"; exec 2<>"$WORK/unread")");
  std::this_thread::sleep_for(52s);
  EXPECT_EQ(lines_of(contents_of(file("unread"))).size(), 40'000);
  EXPECT_EQ(finish(), 0);
}

}  // namespace
}  // namespace landfall::launch

#include <csignal>

#include "tests/known_issues/known_issue.hpp"
#include "tests/launch/fixture.hpp"

namespace landfall::launch {
namespace {

using RemoteRank = RunCommand;

/// `timeout` makes a process group of its own, unless it leads one already.
TEST_F(RemoteRank, UnderTimeoutGetsTheLaunchersSignal) {
  std::ofstream(file("hosts")) << "127.0.0.2\n";
  std::ofstream(file("remote")) << "exec sh -c \"$2\"\n";
  start({"--hosts", file("hosts"), "--remote-start", "sh " + file("remote").string(), "--",
         "timeout", "100", "sh", "-c", "echo $$; exec sleep 100"});
  ASSERT_TRUE(await_lines(1)) << errors();
  const pid_t rank = std::stoi(output().front().substr(std::size("[0]")));
  launcher->signal(SIGTERM);
  EXPECT_NE(finish(), -1);
  std::this_thread::sleep_for(1s);
  if (is_gone(rank)) return;
  kill(rank, SIGKILL);
  const test::KnownIssue issue("outlives");
  ADD_FAILURE() << "the rank outlives its launcher";
}

}  // namespace
}  // namespace landfall::launch

// What the calls of `View` do, with a whole job in one process.

#include <filesystem>

#include "bootstrap/directory/private_folder.hpp"
#include "launch/base/launch_log.hpp"
#include "membership/keeper_line.hpp"
#include "membership/log.hpp"
#include "membership/roll_call.hpp"
#include "tests/views/views.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class Views : public testing::Test {
 protected:
  Views() { nodes.start_keeper(); }

  /// By rank.
  std::map<Rank, View> next_views(const std::vector<Rank>& ranks = {0, 1, 2}) {
    std::map<Rank, Inbox<NextView>> answers;
    for (const Rank rank : ranks) answers.emplace(rank, ask_for_view(nodes[rank]));
    std::map<Rank, View> views;
    for (const auto& [rank, answer] : answers) views.emplace(rank, view_from(answer));
    return views;
  }

  void retire(Rank rank) {
    launch::run_command(
        {landfall_command(), "retire", nodes.job_dir(), "--ranks", std::to_string(rank)});
  }

  /// Each request for a view then fails within 2 s if the keeper is of no help.
  Nodes nodes{3, [](Options& options) { options.peer_timeout = 2s; }};
};

TEST_F(Views, BeginOnceAllHaveAskedAndAreTheSameOnAll) {
  const std::array early{ask_for_view(nodes[0]), ask_for_view(nodes[1])};
  EXPECT_TRUE(early[0].stays_empty());
  const std::array views{next_view(nodes[2]), view_from(early[0]), view_from(early[1])};
  for (const View& view : views) {
    EXPECT_EQ(view.number(), 1U);
    EXPECT_THAT(members_of(view), ElementsAre(0, 1, 2));
    EXPECT_EQ(view.host_of(2), 0U);
    EXPECT_FALSE(view.committed());
  }
  const auto received = receive(views[0].channel(7), Sources::any(), 1, 100);
  EXPECT_THAT(send(views[1].channel(7), 2, 1, pattern(100)).wait(), Succeeded());
  EXPECT_TRUE(received.holds(100));
  EXPECT_THROW(std::ignore = views[0].channel(View::channel_count), Exception);
  EXPECT_THROW(std::ignore = views[0].generation_of(3), Exception);
}

TEST_F(Views, EndEverywhereWhenOneMemberAsksForTheNext) {
  auto first = next_views();
  const auto waiting = until_its_end(first[2], 3);
  const auto unmatched = send(first[1].channel(), 2, 1, pattern(8));
  const auto asked = ask_for_view(nodes[0]);
  EXPECT_THAT(waiting.wait().error.message, HasSubstr("asked for the next view"));
  EXPECT_EQ(unmatched.wait().error.code, ErrorCode::revoked);
  auto second = next_views({1, 2});
  EXPECT_EQ(view_from(asked).number(), 2U);
  EXPECT_TRUE(receive(second[2].channel(), 1, 1, 8).stays_pending());
}

TEST_F(Views, EndWhenOneOfTheirChannelsIsRevoked) {
  auto views = next_views();
  const auto waiting = until_its_end(views[0]);
  views[1].channel(5).revoke("a task has failed");
  EXPECT_THAT(waiting.wait().error.message, HasSubstr("a task has failed"));
}

TEST_F(Views, LeaveOutARetiredRankAndSoDoesAny) {
  auto first = next_views();
  const auto waiting = until_its_end(first[0]);
  retire(1);
  EXPECT_EQ(waiting.wait().error.code, ErrorCode::revoked);
  auto views = next_views({0, 2});
  EXPECT_THAT(members_of(views[0]), ElementsAre(0, 2));
  EXPECT_EQ(ask_for_view(nodes[1]).next().error.code, ErrorCode::replaced);

  const auto received = receive(views[0].channel(), Sources::any(), 1, 8);
  EXPECT_TRUE(received.stays_pending());
  EXPECT_THAT(send(views[2].channel(), 0, 1, pattern(8)).wait(), Succeeded());
  EXPECT_TRUE(received.holds(8));
  const auto hopeless = receive(views[0].channel(), Sources::any(), 1, 8);
  nodes[2].close();
  EXPECT_EQ(hopeless.wait().error.code, ErrorCode::peer_left);
}

TEST_F(Views, LeaveOutARankThatHasClosed) {
  auto first = next_views();
  nodes[0].close();
  EXPECT_TRUE(until_its_end(first[1]).stays_pending()) << "ranks finish one by one";
  EXPECT_THAT(members_of(next_views({1, 2})[1]), ElementsAre(1, 2));
}

TEST_F(Views, TakeInAReplacementWithNoReadmissionByHand) {
  auto first = next_views();
  retire(1);
  auto shrunk = next_views({0, 2});
  const auto waiting = until_its_end(shrunk[2]);
  const auto old = nodes.replace(1);
  EXPECT_EQ(waiting.wait().error.code, ErrorCode::revoked);
  auto views = next_views();
  EXPECT_EQ(views[1].number(), 3U);
  EXPECT_EQ(views[0].generation_of(1), 1U);
  const auto received = receive(views[1].channel(), 0, 1, 8);
  EXPECT_THAT(send(views[0].channel(), 1, 1, pattern(8)).wait(), Succeeded());
}

TEST_F(Views, StartFromTheLastCommit) {
  auto first = next_views();
  const std::string note("with a \0 in it", 14);
  EXPECT_THAT(commit(first[1], {7, note}), Succeeded());
  EXPECT_THAT(commit(first[2], {6, "too late"}), Succeeded());
  EXPECT_EQ(commit(first[0], {8, std::string(max_commit_note_bytes + 1, 'x')}).error.code,
            ErrorCode::invalid_argument);
  auto second = next_views();
  EXPECT_EQ(second[0].committed().value().number, 7U);
  EXPECT_EQ(second[0].committed().value().note, note);
  EXPECT_EQ(commit(first[0], {8}).error.code, ErrorCode::revoked);
  EXPECT_THAT(commit(second[0], {1}), Succeeded()) << "a job may start afresh";
  EXPECT_EQ(next_views()[2].committed().value().number, 1U);
}

TEST_F(Views, RefuseARepeatedNumberWithAnotherNote) {
  auto first = next_views();
  EXPECT_THAT(commit(first[0], {7, "here"}), Succeeded());
  EXPECT_THAT(commit(first[1], {7, "here"}), Succeeded());
  const Completion refused = commit(first[2], {7, "there"});
  EXPECT_EQ(refused.error.code, ErrorCode::invalid_argument);
  EXPECT_EQ(refused.delivery, Delivery::not_delivered);
  auto second = next_views();
  EXPECT_EQ(second[0].committed().value().note, "here");
  EXPECT_THAT(commit(second[2], {7, "there"}), Succeeded());
  EXPECT_THAT(commit(second[2], {8}), Succeeded());
  EXPECT_EQ(commit(second[0], {7, "here"}).error.code, ErrorCode::invalid_argument);
}

TEST_F(Views, CommitNothingOnceAMemberIsRetired) {
  auto first = next_views();
  retire(2);
  EXPECT_EQ(commit(first[0], {1}).error.code, ErrorCode::revoked);
  EXPECT_FALSE(commit(first[2], {1}).ok());
  EXPECT_FALSE(next_views({0, 1})[0].committed());
}

TEST_F(Views, ReportTheFailuresOfTheirOwnChannelsOnly) {
  auto first = next_views();
  const std::array<char, 4> record{};
  for (const Rank rank : {0, 1})
    ASSERT_EQ(first[rank].channel().send_copy(2, 1, record), ErrorCode::ok);
  ASSERT_EQ(nodes[1].channel(4).send_copy(2, 1, record), ErrorCode::ok);
  nodes[1].channel(4).revoke("for another reason");
  next_views();
  ASSERT_EQ(first[0].channel().send_copy(2, 1, record), ErrorCode::ok);
  EXPECT_THAT(block_on([&](Callback done) { nodes[0].drain(std::move(done)); }), Succeeded());
  EXPECT_FALSE(nodes[0].close());
  EXPECT_THAT(nodes[1].close().message, HasSubstr("for another reason"));
}

TEST_F(Views, GoOnWhileTheKeeperIsDown) {
  auto first = next_views();
  nodes.stop_keeper();
  const auto received = receive(first[1].channel(), 0, 1, 8);
  EXPECT_EQ(ask_for_view(nodes[0]).next().error.code, ErrorCode::no_keeper);
  EXPECT_THAT(send(first[0].channel(), 1, 1, pattern(8)).wait(), Succeeded());
  nodes.start_keeper();
  EXPECT_THAT(commit(first[0], {1}), Succeeded());
  EXPECT_EQ(next_views()[0].number(), 2U);
}

TEST_F(Views, EndOnALossWhileTheKeeperIsDown) {
  auto first = next_views();
  nodes.stop_keeper();
  const auto waiting = until_its_end(first[0]);
  EXPECT_THAT([&] { retire(1); }, testing::ThrowsMessage<std::exception>(HasSubstr("keeper")));
  // The fence that the command would send, if it could know that the folder is no old copy.
  const Options job{.job_dir = nodes.job_dir()};
  const auto founders = membership::storage_of(job)->read(0).front().members;
  bootstrap::RpcLoop rpc(membership::secret_of(job));
  rpc.call({founders[0].endpoint},
           membership::make_fence(wire::vacancy_after(founders[1]), 0, 3, {}), 10s,
           [](const bootstrap::Outcome&) {});
  rpc.finish_calls();
  EXPECT_THAT(waiting.wait().error.message, HasSubstr("view 1 is over: rank 1"));
}

/// Ranks 1 and 2 know of the second view. The old log would allow another, with rank 0.
TEST_F(Views, GiveAKeeperWithAnOldLogTheRest) {
  next_views();
  retire(0);
  auto second = next_views({1, 2});
  nodes.stop_keeper();
  for (const char* entry : {"log-2", "log-3"}) ASSERT_TRUE(remove(nodes.job_dir() / entry));
  nodes.start_keeper();
  auto third = next_views({1, 2});
  EXPECT_EQ(third[1].number(), 3U);
  EXPECT_THAT(members_of(third[1]), ElementsAre(1, 2));
}

TEST_F(Views, AreNotDecidedByAKeeperWithAnotherLog) {
  next_views();
  retire(0);
  auto second = next_views({1, 2});
  nodes.stop_keeper();
  for (const char* entry : {"log-2", "log-3"}) ASSERT_TRUE(remove(nodes.job_dir() / entry));
  membership::Log log(membership::storage_in_folder(nodes.job_dir()));
  log.end_ranks(membership::Entry::Kind::finish, std::array{Rank{0}});
  nodes.start_keeper();
  const auto waiting = until_its_end(second[2]);
  EXPECT_THAT(ask_for_view(nodes[1]).next().error.message, HasSubstr("does not have the log"));
  EXPECT_TRUE(waiting.stays_pending());
  EXPECT_FALSE(exists(nodes.job_dir() / "log-3"));
}

TEST_F(Views, ThatAreAwaitedFailWhenTheNodeCloses) {
  const auto asked = ask_for_view(nodes[0]);
  nodes[0].close();
  EXPECT_EQ(asked.next().error.code, ErrorCode::closed);
  EXPECT_EQ(ask_for_view(nodes[0]).next().error.code, ErrorCode::closed);
}

/// A folder in the place of the next entry makes the log unusable, as a full disk does.
TEST(View, ComesFromAKeeperWhoseFolderHasFailedForAWhile) {
  Nodes nodes(2);
  const launch::Process keeper({.command = {landfall_command(), "keeper", nodes.job_dir()},
                                .environment = {{"LANDFALL_INTERFACE", "lo"}},
                                .output = "/dev/null"});
  ASSERT_TRUE(eventually([&] { return exists(nodes.job_dir() / "keeper"); }));
  create_directory(nodes.job_dir() / "log-1");
  const auto first = ask_for_view(nodes[0]);
  const auto second = ask_for_view(nodes[1]);
  std::this_thread::sleep_for(500ms);
  EXPECT_TRUE(first.stays_empty());
  remove(nodes.job_dir() / "log-1");
  EXPECT_EQ(view_from(first).number(), view_from(second).number());
}

TEST_F(Views, ComeFromAKeeperWhoseAddressABackupHasReplaced) {
  const bootstrap::PrivateFolder folder(nodes.job_dir());
  const std::string old_address = folder.read(membership::keeper_file).value();
  nodes.start_keeper();
  const auto address = folder.read(membership::keeper_file);
  folder.write(membership::keeper_file, old_address);
  ASSERT_TRUE(eventually([&] { return folder.read(membership::keeper_file) == address; }));
  EXPECT_EQ(next_views()[0].number(), 1U);
}

TEST_F(Views, TakeInAReplacementAlthoughASecondKeeperHasStartedOnTheFolder) {
  next_views();
  const launch::LaunchLog second(Options{.job_dir = nodes.job_dir(), .interface = "lo"});
  const auto old = nodes.replace(1);
  EXPECT_EQ(next_views()[0].generation_of(1), 1U);
}

TEST_F(Views, TellAReplacementThatTheirFolderHasLostAFile) {
  nodes.stop_keeper();
  remove(nodes.job_dir() / "secret");
  EXPECT_THAT([&] { nodes.replace(1); },
              testing::ThrowsMessage<Exception>(HasSubstr("has lost its file")));
}

TEST(View, NeedsAKeeper) {
  Nodes nodes(2, [](Options& options) { options.peer_timeout = 1s; });
  EXPECT_THAT(ask_for_view(nodes[0]).next().error.message, HasSubstr("landfall keeper"));
}

TEST(View, OfAProgramThatRunsAloneNeedsNone) {
  ThreadPool pool(1, WorkerClass::normal);
  const Node node = Node::join({}, pool);
  const View first = next_view(node);
  EXPECT_EQ(sum_of_ranks(first), 0U);
  EXPECT_THAT(commit(first, {3}), Succeeded());
  EXPECT_EQ(next_view(node).committed().value().number, 3U);
}

}  // namespace
}  // namespace landfall::test

// `run_in_views`, and the announcement of a view's end.

#include "landfall/recovery.hpp"
#include "tests/views/views.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

auto ends_with(ErrorCode code) {
  return testing::Throws<Exception>(testing::Property(&Exception::code, code));
}

class TheRecoveryLoop : public testing::Test {
 protected:
  TheRecoveryLoop() { nodes.start_keeper(); }

  Nodes nodes{1, [](Options& options) { options.peer_timeout = 1s; }};
};

TEST_F(TheRecoveryLoop, GoesOnAfterWhatMayPassAndThrowsTheRest) {
  const std::vector codes{ErrorCode::revoked,   ErrorCode::peer_lost,    ErrorCode::peer_left,
                          ErrorCode::no_keeper, ErrorCode::save_skipped, ErrorCode::bad_checkpoint};
  std::vector<ErrorCode> heard;
  const auto run = [&] {
    run_in_views(nodes[0],
                 [&](const View& view) { throw Exception(codes.at(view.number() - 1), ""); },
                 {.on_setback = [&](const Error& error) { heard.push_back(error.code); }});
  };
  EXPECT_THAT(run, ends_with(ErrorCode::bad_checkpoint));
  EXPECT_THAT(heard, testing::ElementsAreArray(codes.data(), codes.size() - 1));
  EXPECT_THAT([&] { run_in_views(nodes[0], {}); }, ends_with(ErrorCode::invalid_argument));
}

TEST_F(TheRecoveryLoop, GivesUpAfterTenSetbacksSinceTheLastCommit) {
  int calls = 0;
  const auto work = [&](const View& view) {
    if (++calls == 2) std::ignore = commit(view, {.number = 1});
    throw Exception(ErrorCode::try_again, "");
  };
  EXPECT_THAT([&] { run_in_views(nodes[0], work); }, ends_with(ErrorCode::try_again));
  EXPECT_EQ(calls, 2 + 11);
}

TEST_F(TheRecoveryLoop, WaitsForTheKeeperForItsTime) {
  const auto work = [&](const View& view) {
    if (view.number() != 1 && view.number() != 3) return;
    nodes.stop_keeper();
    throw Exception(ErrorCode::revoked, "");
  };
  run_in_views(nodes[0], work, {.on_setback = [&](const Error& error) {
                 if (error.code == ErrorCode::no_keeper) nodes.start_keeper();
               }});
  EXPECT_THAT([&] { run_in_views(nodes[0], work, {.time_for_keeper = 1ms}); },
              ends_with(ErrorCode::no_keeper));
}

TEST(TheFirstView, WaitsForALateKeeperHoweverShortThePeerTimeout) {
  Nodes nodes(1, [](Options& options) { options.peer_timeout = 100ms; });
  bool has_started = false;
  const auto start_keeper = [&](const Error&) {
    if (!std::exchange(has_started, true)) nodes.start_keeper();
  };
  EXPECT_NO_THROW(run_in_views(nodes[0], [](const View&) {}, {.on_setback = start_keeper}));
  EXPECT_TRUE(has_started);
}

TEST(AViewsEnd, IsAnnouncedOnceToAllThatAskEvenLateOrWithNoWorker) {
  Nodes nodes(2);
  nodes.start_keeper();
  const Inbox<NextView> other = ask_for_view(nodes[1]);
  const View view = next_view(nodes[0]);
  const Completions at_once;
  const Completions queued;
  view.on_end(AtOnce(at_once));
  view.on_end(queued);
  EXPECT_THAT(block_on([&](auto then) { nodes[0].drain(std::move(then)); }), Succeeded());
  EXPECT_TRUE(at_once.stays_empty());

  const Inbox<bool> may_end;
  nodes.pool(0).submit([may_end] { may_end.next(); });
  view_from(other).channel(3).revoke("a fault");
  EXPECT_THAT(at_once.next(), FailedWith(ErrorCode::revoked));
  may_end(true);
  EXPECT_THAT(queued.next(), FailedWith(ErrorCode::revoked));
  view.on_end(queued);
  EXPECT_THAT(queued.next(), FailedWith(ErrorCode::revoked));
  EXPECT_TRUE(at_once.stays_empty());
}

TEST(AViewsEnd, ComesWithTheCloseAndFailsNothing) {
  Nodes nodes(1);
  nodes.start_keeper();
  const Completions ended;
  next_view(nodes[0]).on_end(ended);
  EXPECT_FALSE(Error(nodes[0].close()));
  EXPECT_THAT(ended.next(), FailedWith(ErrorCode::closed));
}

}  // namespace
}  // namespace landfall::test

#include <gmock/gmock.h>

#include <algorithm>

#include "cli/status/render.hpp"
#include "landfall/report.hpp"

namespace landfall::cli::status {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using Kind = Finding::Kind;
using State = RankStatus::State;

/// The snapshots of a job, as `landfall status` would get them.
struct Scene {
  explicit Scene(Rank size) : snapshots(size), states(size, State::running) {
    for (Rank rank = 0; rank < size; ++rank) snapshots[rank].rank = rank;
  }

  PeerSnapshot& peer(Rank rank, Rank other) {
    auto& peers = snapshots[rank].peers;
    while (peers.size() <= other) peers.push_back({.rank = static_cast<Rank>(peers.size())});
    return peers[other];
  }

  /// An empty `sources` is any rank.
  void receive(Rank rank, const std::vector<Rank>& sources, const std::string& label = "") {
    for (const Rank source : sources) ++peer(rank, source).pending_receives;
    ++snapshots[rank].pending_operations;
    snapshots[rank].oldest.push_back({.peers = sources,
                                      .tag = 7,
                                      .label = label,
                                      .stage = "waiting for the peer to send",
                                      .age = 5s});
  }

  void send(Rank rank, Rank destination, const std::string& stage) {
    ++peer(rank, destination).pending_sends;
    ++snapshots[rank].pending_operations;
    snapshots[rank].oldest.push_back(
        {.is_send = true, .peers = {destination}, .tag = 8, .stage = stage, .age = 2s});
  }

  [[nodiscard]] WaitGraph graph() const {
    std::vector<RankStatus> answers;
    answers.reserve(snapshots.size());
    for (const Snapshot& snapshot : snapshots) {
      answers.push_back({.state = states[snapshot.rank], .report = to_json(snapshot)});
    }
    return WaitGraph(std::move(answers));
  }

  [[nodiscard]] std::vector<Finding> findings() const { return diagnose(graph()); }
  [[nodiscard]] std::string text() const { return summarize(graph(), findings(), 16); }

  std::vector<Snapshot> snapshots;
  std::vector<State> states;
};

MATCHER_P3(Blames, kind, ranks, held_up, "") {
  return arg.kind == kind && arg.ranks == ranks && members_of(arg.held_up) == held_up;
}

auto blames(Kind kind, const std::vector<Rank>& ranks, const std::vector<Rank>& held_up) {
  return Blames(kind, ranks, held_up);
}

TEST(Diagnosis, AnIdleJobHasNoFindings) {
  EXPECT_THAT(Scene(3).text(), HasSubstr("No rank is holding up another"));
}

TEST(Diagnosis, RefusesAReportOfASendToARankOutsideTheJob) {
  Scene scene(2);
  scene.send(0, 1, "waiting for the peer to receive it");
  scene.snapshots[0].oldest[0].peers = {1'000'000'000};
  EXPECT_THAT([&] { return scene.text(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("outside the job")));
}

TEST(Diagnosis, FollowsAChainToTheRankThatWaitsForNobody) {
  Scene scene(5);
  scene.receive(0, {1});
  scene.receive(1, {3});
  scene.receive(2, {1});
  EXPECT_THAT(scene.findings(), ElementsAre(blames(Kind::idle, {3}, {0, 1, 2})));
}

TEST(Diagnosis, PutsSilentRanksFirstAndTheMostAwaitedFirstAmongThem) {
  Scene scene(6);
  scene.states[2] = scene.states[4] = State::silent;
  scene.receive(0, {4});
  scene.receive(1, {5});
  EXPECT_THAT(scene.findings(),
              ElementsAre(blames(Kind::silent, {4, 2}, {0}), blames(Kind::idle, {5}, {1})));
}

TEST(Diagnosis, DoesNotBlameARankThatSaidGoodbye) {
  Scene scene(2);
  scene.states[1] = State::silent;
  scene.peer(0, 1).state = PeerState::left;
  EXPECT_THAT(scene.findings(), testing::IsEmpty());
  EXPECT_THAT(scene.text(), HasSubstr("1 running, 1 left"));
}

TEST(Diagnosis, FindsEachCircleAndWhoHangsOnIt) {
  Scene scene(5);
  scene.receive(0, {3});
  scene.receive(3, {1});
  scene.receive(1, {2});
  scene.receive(2, {3});
  scene.receive(4, {4});
  EXPECT_THAT(scene.findings(),
              ElementsAre(blames(Kind::circle, {3, 1, 2}, {0}), blames(Kind::circle, {4}, {})));
  EXPECT_THAT(scene.text(), HasSubstr("3 -> 1 -> 2 -> 3"));
}

TEST(Diagnosis, AReceiveFromAnyRankWaitsForThoseThatCouldSend) {
  Scene scene(3);
  scene.receive(0, {});
  scene.receive(1, {0});
  EXPECT_THAT(scene.findings(), ElementsAre(blames(Kind::idle, {2}, {0, 1})));
}

TEST(Diagnosis, AStandingReceiveFromAnyRankHidesNobody) {
  Scene scene(3);
  for (const Rank rank : {0, 1, 2}) scene.receive(rank, {});
  scene.receive(0, {1});
  scene.receive(1, {2});
  EXPECT_THAT(scene.findings(), ElementsAre(blames(Kind::idle, {2}, {0, 1})));
}

TEST(Diagnosis, ACircleStartsAtItsMostAwaitedRank) {
  Scene scene(4);
  for (const Rank rank : {0, 1, 3}) scene.receive(rank, {2});
  scene.receive(2, {0});
  EXPECT_THAT(scene.findings(), ElementsAre(blames(Kind::circle, {2, 0}, {1, 3})));
}

TEST(Diagnosis, ACircleThatWaitsForAnotherIsNotTheCause) {
  Scene scene(4);
  for (const Rank rank : {0, 1, 2, 3}) scene.receive(rank, {rank ^ 1});
  scene.receive(0, {3});
  EXPECT_THAT(scene.findings(), ElementsAre(blames(Kind::circle, {3, 2}, {0, 1})));
}

TEST(Diagnosis, FindsTagsThatDoNotMatchBehindReceivesPostedEarly) {
  Scene scene(6);
  for (Rank rank = 0; rank < 6; ++rank) scene.receive(rank, {(rank + 1) % 6});
  scene.send(0, 5, "moving its bytes");
  scene.send(2, 4, "waiting for the peer to receive it");
  scene.receive(4, {2}, "tile");
  EXPECT_THAT(scene.findings(), ElementsAre(blames(Kind::circle, {2, 4}, {0, 1, 3, 5})));
  EXPECT_THAT(scene.text(), HasSubstr("send to 4, tag 8"));
  EXPECT_THAT(scene.text(), HasSubstr("receive from 2, tag 7 \"tile\""));
}

TEST(Diagnosis, ReceivesAloneAreNotCalledADeadlock) {
  Scene scene(2);
  scene.receive(0, {1});
  scene.receive(1, {0});
  EXPECT_THAT(scene.text(), testing::Not(HasSubstr("deadlock")));
  EXPECT_THAT(scene.text(), HasSubstr("post their receives early"));
}

TEST(Diagnosis, SendsThatNobodyReceivesAreCalledOne) {
  Scene scene(2);
  for (const Rank rank : {0, 1}) scene.send(rank, 1 - rank, "waiting for the peer to receive it");
  EXPECT_THAT(scene.text(), HasSubstr("deadlock"));
}

TEST(Diagnosis, ACircleOfRanksThatAreMovingIsNoFindingUnlessASendHasLongWaited) {
  Scene scene(2);
  for (const Rank rank : {0, 1}) scene.send(rank, 1 - rank, "waiting for the peer to receive it");
  scene.snapshots[0].quiet_for = 20ms;
  EXPECT_THAT(scene.findings(), testing::IsEmpty());
  scene.snapshots[1].oldest[0].age = 60s;
  EXPECT_THAT(scene.text(), HasSubstr("deadlock"));
}

TEST(Diagnosis, BlamesARankThatLeavesAMessageWhileItsOwnReceiveWaits) {
  Scene scene(3);
  scene.send(0, 2, "waiting for the peer to receive it");
  scene.receive(1, {0});
  scene.receive(2, {1});
  EXPECT_THAT(scene.findings(), ElementsAre(blames(Kind::late, {2}, {0, 1})));
}

TEST(Diagnosis, NamesThoseMissingFromTheStartUp) {
  Scene scene(3);
  scene.states = {State::joining, State::silent, State::joining};
  EXPECT_THAT(scene.findings(), ElementsAre(blames(Kind::absent, {1}, {0, 2})));
}

TEST(StatusText, FitsAScreenAtAThousandRanks) {
  Scene scene(1000);
  for (Rank rank = 0; rank < 1000; ++rank) {
    if (rank != 777) scene.receive(rank, {(rank + 1) % 1000});
  }
  const std::string text = scene.text();
  EXPECT_LE(std::ranges::count(text, '\n'), 24);
  EXPECT_THAT(text, HasSubstr("rank 777, holding up ranks 0-776,778-999"));
  EXPECT_THAT(text, HasSubstr("\n777 "));
}

TEST(StatusText, ALabelStaysText) {
  Scene scene(2);
  scene.receive(0, {1}, "\"\x1b[2J\n\xe2\x82");
  EXPECT_THAT(scene.text(), HasSubstr(R"("\"\x1b[2J\n)"));
  const Json json = Json::parse(as_json(scene.graph(), scene.findings()).dump());
  EXPECT_EQ(json["reports"][0]["oldest"][0]["label"], "\"\x1b[2J\n\ufffd");
}

}  // namespace
}  // namespace landfall::cli::status

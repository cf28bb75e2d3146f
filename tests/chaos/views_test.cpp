#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "chaos/views/checker.hpp"
#include "launch/process/command.hpp"

namespace landfall::chaos {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using Kind = ViewNote::Kind;

/// Ranks 0 and 1 share view 1, in which 5 is committed and 6 refused. Rank 0 goes on alone.
class ViewChecker : public testing::Test {
 protected:
  [[nodiscard]] std::map<std::string, Breach> breaches() const {
    Verdict verdict;
    judge_views(records, verdict);
    return verdict.breaches;
  }

  const ViewNote first{.kind = Kind::began, .view = 1, .members = 0b11};
  std::vector<ViewRecord> records{
      {"0.0",
       0,
       {first,
        {.kind = Kind::committed, .view = 1, .number = 5},
        {.kind = Kind::refused, .view = 1, .number = 6},
        {.kind = Kind::began, .view = 2, .number = 5, .members = 0b01}}},
      {"1.0", 1, {first}}};
};

TEST_F(ViewChecker, PassesAJobThatShrinks) { EXPECT_THAT(breaches(), IsEmpty()); }

TEST_F(ViewChecker, CatchesASplit) {
  records[1].notes.push_back({.kind = Kind::began, .view = 2, .number = 5, .members = 0b10});
  EXPECT_THAT(breaches(), ElementsAre(Key("same_view")));
}

TEST_F(ViewChecker, CatchesARetiredProcessThatComesBack) {
  records[1].notes.push_back({.kind = Kind::began, .view = 3, .number = 5, .members = 0b10});
  EXPECT_THAT(breaches(), ElementsAre(Key("one_history")));
}

TEST_F(ViewChecker, CatchesACommitThatIsLostOrWasRefused) {
  for (const std::uint64_t number : {4, 6}) {
    records[0].notes.back().number = number;
    EXPECT_THAT(breaches(), ElementsAre(Key("commit_is_kept")));
  }
}

TEST_F(ViewChecker, CatchesAWrongAnswer) {
  records[1].notes.push_back({.kind = Kind::wrong_answer, .view = 1});
  EXPECT_THAT(breaches(), ElementsAre(Key("right_bytes")));
}

TEST(Chaos, ViewsGoOnThroughFaults) {
  const auto report = nlohmann::json::parse(launch::run_command(
      {LANDFALL_COMMAND, "chaos", "views", "--seed=1", "--seconds=15", "--ranks=4"}));
  EXPECT_EQ(report["violations"], 0) << report.dump(2);
  EXPECT_GT(report["views"], 1);
  EXPECT_GT(report["commits"], 1);
}

TEST(Chaos, ASoakOfViewsKillsLinksAndWatchesResources) {
  const auto report = nlohmann::json::parse(launch::run_command(
      {LANDFALL_COMMAND, "chaos", "views", "--soak", "--seed=1", "--seconds=12", "--ranks=4"}));
  EXPECT_EQ(report["violations"], 0) << report.dump(2);
  EXPECT_GE(report["faults"].value("dead_link", 0), 1);
  ASSERT_GE(report["trend"].size(), 2U);
  for (const char* process : {"rank_0", "keeper"}) {
    for (const char* figure : {"memory_kib", "descriptors", "threads"})
      EXPECT_GT(report["trend"].back()[process][figure], 0) << process << ' ' << figure;
  }
}

}  // namespace
}  // namespace landfall::chaos

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "tests/store/stores.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;

std::string status(Scenario& job, const launch::Command& arguments = {}) {
  return launch::run_command(
      launch::wrapped({LANDFALL_COMMAND, "status", job.processes().job_dir()}, arguments));
}

/// Rank 0 receives from 1, which sends to 2, which posts nothing until the director lets it.
void start_chain(Scenario& job) {
  job.start([&](Node& node) {
    std::optional<Transfer> transfer;
    if (node.rank() == 0) transfer = receive(node, 1, 41, 100, {.label = "halo"});
    if (node.rank() == 1) transfer = send(node, 2, 42, pattern(100), {.label = "tile 3,4"});
    inspect(node);
    job.mark("posted");
    job.await("seen");
  });
  job.await("posted", 3);
}

TEST(Status, PointsToTheRankThatHasNotPosted) {
  Scenario job({.ranks = 3});
  start_chain(job);
  const json answer = json::parse(status(job, {"--json", "--timeout", "30"}));
  EXPECT_EQ(answer["ranks"], 3);
  EXPECT_EQ(answer["silent_ranks"], json::array());
  EXPECT_EQ(answer["holding_up"], json::array({2}));
  EXPECT_EQ(answer["reports"][1]["oldest"][0]["tag"], 42);
  EXPECT_THAT(status(job, {"--timeout", "30"}), AllOf(HasSubstr("rank 2, holding up ranks 0-1"),
                                                      HasSubstr("receive from 1, tag 41 \"halo\""),
                                                      HasSubstr("send to 2, tag 42 \"tile 3,4\"")));
  EXPECT_THAT(status(job, {"--rank", "2", "--timeout", "30"}), HasSubstr("Awaited by: 1\n"));
  job.mark("seen");
}

TEST(Status, ListsAGetAndPointsToItsOwner) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    std::optional<Get> get;
    if (node.rank() == 0) get.emplace(store, 1, 77);
    inspect(store);
    job.mark("posted");
    job.await("seen");
  });
  job.await("posted", 2);
  EXPECT_EQ(json::parse(status(job, {"--json", "--timeout", "30"}))["holding_up"],
            json::array({1}));
  EXPECT_THAT(status(job, {"--timeout", "30"}),
              HasSubstr("get from 1, channel 1, key 77: waiting for the owner to publish it"));
  job.mark("seen");
}

TEST(Status, AnswersWhileARankIsStopped) {
  Scenario job(
      {.ranks = 3, .configure = [](Options& options) { options.peer_timeout = patience; }});
  start_chain(job);
  job.stop(1);
  const json answer = json::parse(status(job, {"--json"}));
  EXPECT_EQ(answer["silent_ranks"], json::array({1}));
  EXPECT_EQ(answer["holding_up"], json::array({1}));
  EXPECT_EQ(answer["findings"][0]["held_up"], json::array({0}));
  EXPECT_THAT(answer["reports"][1]["problem"], HasSubstr("the process does not answer"));
  job.resume(1);
  job.mark("seen");
}

TEST(Status, NamesTheRankThatAStartUpWaitsFor) {
  Scenario job({.ranks = 3});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (options.rank == 1) job.await("seen");
    Node::join(options, queue);
  });
  const auto has_card = [&](Rank rank) {
    return exists(job.processes().job_dir() / fmt::format("rank-{}", rank));
  };
  ASSERT_TRUE(eventually([&] { return has_card(0) && has_card(2); }));
  EXPECT_THAT(status(job, {"--timeout", "30"}), HasSubstr("Missing from the start-up: rank 1,"));
  job.mark("seen");
}

TEST(Status, ShowsBothTagsOfAPairThatDisagrees) {
  Scenario job({.ranks = 4});
  job.start([&](Node& node) {
    const Transfer early = receive(node, node.rank() ^ 1, 900, 100);
    const Transfer tile = node.rank() == 2 ? send(node, 3, 7, pattern(100))
                                           : receive(node, node.rank() == 3 ? 2 : 3, 8, 100);
    EXPECT_TRUE(eventually([&] { return node.rank() != 3 || inspect(node).early_bytes > 0; }));
    inspect(node);
    job.mark("posted");
    job.await("seen");
  });
  job.await("posted", 4);
  EXPECT_EQ(json::parse(status(job, {"--json", "--timeout", "30"}))["holding_up"],
            json::array({3, 2}));
  EXPECT_THAT(status(job, {"--timeout", "30"}),
              AllOf(HasSubstr("send to 3, tag 7"), HasSubstr("receive from 2, tag 8")));
  job.mark("seen");
}

TEST(Status, BlamesTheRankThatIsLateForABarrierAlthoughItHasAReceivePending) {
  Scenario job({.ranks = 4});
  job.start([&](Node& node) {
    Collectives group(node.channel(7));
    std::optional<Transfer> rare;
    const Completions passed;
    if (node.rank() == 2) rare = receive(node, 1, 5, 8);
    if (node.rank() != 2) group.barrier(passed);
    EXPECT_TRUE(eventually([&] { return !inspect(node).oldest.empty(); }));
    job.mark("posted");
    job.await("seen");
    if (node.rank() == 2) group.barrier(passed);
    EXPECT_THAT(passed.next(), Succeeded());
  });
  job.await("posted", 4);
  EXPECT_EQ(json::parse(status(job, {"--json", "--timeout", "30"}))["holding_up"],
            json::array({2}));
  const std::string text = status(job, {"--timeout", "30"});
  EXPECT_THAT(text, HasSubstr("channel 7, collective"));
  EXPECT_THAT(text, testing::Not(testing::ContainsRegex("circle|tag [0-9]{2}")));
  job.mark("seen");
}

TEST(Status, FailsWhenThereIsNoJob) {
  const auto fails_saying = [](const char* text) {
    return testing::ThrowsMessage<std::exception>(HasSubstr(text));
  };
  Scenario job({.ranks = 2});
  job.prepare([&] { EXPECT_THAT([&] { status(job); }, fails_saying("no job has used")); });
  job.start([](Node&) {});
  for (const Rank rank : {0, 1}) job.processes().wait(rank, patience);
  EXPECT_THAT([&] { status(job); }, fails_saying("no rank answers"));
}

}  // namespace
}  // namespace landfall::test

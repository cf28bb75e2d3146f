// `landfall top` and `landfall trace` on running processes.

#include <nlohmann/json.hpp>
#include <thread>

#include "launch/process/system.hpp"
#include "tests/store/stores.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;

std::string observe(Scenario& job, const launch::Command& words) {
  return launch::run_command(launch::wrapped(launch::wrapped({LANDFALL_COMMAND}, words),
                                             {"--timeout=30", job.processes().job_dir()}));
}

/// Rank 1 takes its time over each of rank 0's messages. An empty one is the last.
void start_stream(Scenario& job) {
  job.start([&](Node& node) {
    job.mark("running");
    for (std::size_t size = 100; size > 0;) {
      if (node.rank() == 0) {
        if (job.count("seen") > 0) size = 0;
        ASSERT_THAT(send(node, 1, 7, pattern(size)).wait(), Succeeded());
      } else {
        std::this_thread::sleep_for(100ms);
        size = receive(node, 0, 7, size).wait().size;
      }
    }
  });
  job.await("running", 2);
}

TEST(Top, NamesTheRankThatTheOtherWaitsFor) {
  Scenario job({.ranks = 2});
  start_stream(job);
  const json top = json::parse(observe(job, {"top", "--once", "--json"}));
  job.mark("seen");
  ASSERT_EQ(top["slow_ranks"].size(), 1) << top;
  EXPECT_EQ(top["slow_ranks"][0]["rank"], 1);
  EXPECT_EQ(top["slow_links"], json::array());
  EXPECT_GT(top["busy_links"][0]["bytes_per_second"], 0);
}

TEST(Top, NamesTheOwnerThatAGetWaitsFor) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    std::optional<Get> get;
    if (node.rank() == 0) get.emplace(store, 1, 77);
    inspect(store);
    job.mark("running");
    job.await("seen");
  });
  job.await("running", 2);
  const json top = json::parse(observe(job, {"top", "--once", "--json"}));
  job.mark("seen");
  ASSERT_EQ(top["slow_ranks"].size(), 1) << top;
  EXPECT_EQ(top["slow_ranks"][0]["rank"], 1);
}

TEST(Top, NamesADeadLinkAndItsRelay) {
  Scenario job({.ranks = 3, .own_networks = true});
  job.start([&](Node& node) {
    job.mark("joined");
    job.await("fault");
    for (std::size_t size = 100; size > 0 && node.rank() < 2; job.mark("passed")) {
      if (node.rank() == 1) {
        size = receive(node, 0, 7, size).wait().size;
        continue;
      }
      std::this_thread::sleep_for(20ms);
      if (job.count("seen") > 0) size = 0;
      ASSERT_THAT(send(node, 1, 7, pattern(size)).wait(), Succeeded());
    }
    job.meet("done", 3);
  });
  job.await("joined", 3);
  job.cut_both_ways({0}, {1});
  job.await("passed");
  const json top = json::parse(job.run_on(
      2, {LANDFALL_COMMAND, "top", "--once", "--json", "--timeout=30", job.processes().job_dir()}));
  job.mark("seen");
  EXPECT_EQ(top["detours"][0], json({{"from", 0}, {"to", 1}, {"relay", 2}})) << top;
  EXPECT_THAT(top["summary"].get<std::string>(), HasSubstr("through rank 2"));
}

json trace_of(Scenario& job, launch::Command words) {
  const TemporaryFolder folder;
  words.insert(words.begin(), {"trace", "-o", folder.path() / "trace"});
  observe(job, words);
  return json::parse(launch::contents_of(folder.path() / "trace"))["traceEvents"];
}

std::vector<json> events_with(const json& events, const char* key, const std::string& value) {
  std::vector<json> found;
  std::ranges::copy_if(events, std::back_inserter(found),
                       [&](const json& event) { return event.at(key) == value; });
  return found;
}

TEST(Trace, NeedsNoSettingExceptToShowThePast) {
  Scenario job({.ranks = 2});
  start_stream(job);
  const json events = trace_of(job, {"--ranks=1"});
  // What an earlier trace recorded must not pass for the last seconds.
  EXPECT_THAT([&] { trace_of(job, {"--past"}); },
              testing::ThrowsMessage<std::exception>(HasSubstr("LANDFALL_TRACE=1")));
  EXPECT_THAT([&] { trace_of(job, {"--ranks=1-2"}); },
              testing::ThrowsMessage<std::exception>(HasSubstr("--ranks must be under 2")));
  job.mark("seen");
  EXPECT_FALSE(events_with(events, "name", "receive from 0").empty());
  EXPECT_TRUE(events_with(events, "name", "send to 1").empty());
}

TEST(Trace, HasEachStepOfATransferAndAnArrowBetweenItsEnds) {
  constexpr std::size_t size = 1 << 20;
  Scenario job({.ranks = 2, .configure = [](Options& options) { options.trace = true; }});
  job.start([&](Node& node) {
    const Transfer tile = node.rank() == 0 ? send(node, 1, 7, pattern(size), {.label = "\"\n\xe2"})
                                           : receive(node, 0, 7, size);
    EXPECT_THAT(tile.wait(), Succeeded());
    job.mark("done");
    job.await("seen");
  });
  job.await("done", 2);
  const json events = trace_of(job, {"--past", "--seconds=10"});
  job.mark("seen");
  EXPECT_EQ(events_with(events, "name", "send to 1: \"\n\ufffd").at(0)["args"]["bytes"], size);
  for (const char* step : {"until confirmed", "until matched", "moving"})
    EXPECT_EQ(events_with(events, "name", step).size(), 1) << step;
  EXPECT_EQ(events_with(events, "name", "in the ready queue").size(), 2);
  const json tail = events_with(events, "ph", "s").at(0);
  const json head = events_with(events, "ph", "f").at(0);
  EXPECT_EQ(tail["id"], head["id"]);
  EXPECT_NE(tail["pid"], head["pid"]);
  EXPECT_LT(tail["ts"], head["ts"]);
}

TEST(Trace, HasTheTasksThatHaveALabel) {
  Scenario job({.ranks = 2, .configure = [](Options& options) { options.trace = true; }});
  job.start([&](Node& node) {
    block_on_success([&](auto then) { node.barrier(std::move(then)); });
    node.note_work(1ms, 3ms);
    if (node.rank() == 1) node.note_work(1ms, 2ms, "shot 17, whose name is too long");
    job.mark("done");
    job.await("seen");
  });
  job.await("done", 2);
  const json events = trace_of(job, {"--past", "--seconds=10"});
  job.mark("seen");
  const std::vector<json> tasks = events_with(events, "name", "shot 17, whose name is ");
  ASSERT_EQ(tasks.size(), 1);
  EXPECT_EQ(tasks[0]["dur"], 2000);
  EXPECT_EQ(tasks[0]["pid"], 2);
  EXPECT_THAT(events_with(events, "name", ""), testing::IsEmpty());
}

TEST(Trace, HasTheChunksThatTheStoreMoves) {
  constexpr std::size_t size = 1 << 20;
  Scenario job({.ranks = 2, .configure = [](Options& options) { options.trace = true; }});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    if (node.rank() == 0) publish(store, 7, pattern(size));
    EXPECT_TRUE(Get(store, 0, 7).holds(size));
    job.mark("done");
    job.await("seen");
  });
  job.await("done", 2);
  const json events = trace_of(job, {"--past", "--seconds=10"});
  job.mark("seen");
  std::size_t bytes = 0;
  for (const json& event : events_with(events, "name", "receive from 0: store")) {
    bytes += event["args"]["bytes"].get<std::size_t>();
    EXPECT_EQ(event["args"]["tag"], "internal");
  }
  EXPECT_GE(bytes, size);
}

}  // namespace
}  // namespace landfall::test

#include "replay/plan/plan.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include <fmt/format.h>

#include "replay/plan/part_file.hpp"
#include "replay/plan/simulation.hpp"
#include "tests/bootstrap/property.hpp"
#include "tests/replay/graphs.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::replay {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr double byte_a_microsecond = 8e6;

TEST(Plan, BoundTakesEachTermFromItsBusiestRank) {
  const Graph graph =
      graph_of("0,0,100,1000,\n1,1,200,50,0\n2,1,300,0,0\n3,2,10,0,0 1\n4,3,700,0,\n5,0,400,0,1\n");
  const Totals totals = Plan(graph, {3, 2, byte_a_microsecond}).totals();
  EXPECT_EQ(totals.transfers, 4);  // Block 0 reaches rank 1 once, for both of its consumers.
  EXPECT_EQ(totals.bytes, 2100);
  EXPECT_DOUBLE_EQ(totals.critical_path_seconds, (100 + 1010 + 200 + 60 + 400) / 1e6);
  EXPECT_DOUBLE_EQ(totals.compute_seconds, (100 + 700 + 400) / 2e6);
  EXPECT_DOUBLE_EQ(totals.link_out_seconds, 2000 / 1e6);
  EXPECT_DOUBLE_EQ(totals.link_in_seconds, 1050 / 1e6);
  EXPECT_DOUBLE_EQ(totals.lower_bound_seconds(), 2000 / 1e6);

  const Totals unshaped = Plan(graph, {3, 2}).totals();
  EXPECT_DOUBLE_EQ(unshaped.lower_bound_seconds(), (100 + 10 + 200 + 10 + 400) / 1e6);
}

TEST(Plan, RelaysOnlyAHubsLargeBlocksAndCountsThemOnce) {
  const std::string hub = "0,0,1,2000000,\n1,0,1,999999,\n2,1,1,0,0 1\n3,2,1,0,0 1\n";
  const Graph graph = graph_of(hub);
  const Plan plan(graph, {3, 1, byte_a_microsecond});
  EXPECT_DOUBLE_EQ(plan.totals().link_out_seconds, (2'000'000 + 2 * 999'999) / 1e6);
  for (Rank rank = 0; rank < 3; ++rank) {
    for (const Part::Block& block : plan.part(rank).blocks)
      EXPECT_EQ(block.is_relayed != 0, block.task_id == 0);
  }

  const Graph bound_by_work = graph_of(hub + "4,1,20000000,0,\n");
  EXPECT_EQ(Plan(bound_by_work, {3, 1, byte_a_microsecond}).part(0).blocks[0].is_relayed, 0);
}

TEST(Plan, RelaysASmallerBlockThatManyRanksNeed) {
  const Graph graph = graph_of("0,0,1,500000,\n1,1,1,0,0\n2,2,1,0,0\n3,3,1,0,0\n");
  EXPECT_EQ(Plan(graph, {4, 1, byte_a_microsecond}).part(0).blocks[0].is_relayed, 1);
}

TEST(Plan, ABurstIsFreeOnEachHopAndOnceOnEachLink) {
  const Graph graph = graph_of("0,0,100,1000,\n1,1,200,50,0\n2,2,400,0,0 1\n");
  const Totals totals = Plan(graph, {3, 1, byte_a_microsecond}).totals_with_burst(300);
  EXPECT_DOUBLE_EQ(totals.critical_path_seconds, (100 + 710 + 200 + 10 + 400) / 1e6);
  EXPECT_DOUBLE_EQ(totals.link_out_seconds, 1700 / 1e6);
  EXPECT_DOUBLE_EQ(totals.link_in_seconds, 750 / 1e6);
}

TEST(Plan, BothEndsOfATransferCarryItsMostUrgentConsumersPriority) {
  const Graph graph = graph_of("0,0,1,8,\n1,1,20,0,0\n2,1,300,0,0\n3,2,4000,0,0\n");
  const Plan plan(graph, {.ranks = 3});
  const std::vector<Part::Send> sends = plan.part(0).sends;
  EXPECT_THAT(sends, ElementsAre(testing::FieldsAre(2, 4000, 3), testing::FieldsAre(1, 300, 1)));
  EXPECT_EQ(plan.part(1).blocks.back().priority, 300);
}

TEST(Simulation, AnUrgentBlockOvertakesOneOnTheLink) {
  const Graph graph = graph_of("0,0,0,10000000,\n1,0,5,1000000,\n2,1,0,0,0\n3,1,10000000,0,1\n");
  const Plan plan(graph, {2, 2, byte_a_microsecond});
  EXPECT_NEAR(simulate_ideal_links(plan, {}), 11, 0.04);
}

TEST(Simulation, NoWindowDeadlocksOrBeatsTheBound) {
  test::expect_property([]() {
    const Graph graph = arbitrary_graph();
    const Plan plan(graph, {*rc::gen::element<Rank>(1, 2, 5), *rc::gen::element<unsigned>(1, 3),
                            *rc::gen::element(0.0, 10e9)});
    const Window window{*rc::gen::element<std::uint64_t>(1, 100'000, 3 << 20, UINT64_MAX),
                        *rc::gen::element(1U, 4U, Window::unlimited),
                        *rc::gen::element(1U, 2U, Window::unlimited)};
    RC_ASSERT(simulate_ideal_links(plan, window) >= plan.totals().lower_bound_seconds() * 0.999999);
  });
}

TEST(Dataflow, AProducerWaitsForItsSlowConsumer) {
  // Every source is listed first, and none depends on anything.
  std::string rows;
  for (int task = 0; task < 100; ++task) rows += fmt::format("{},0,0,1000,\n", task);
  for (int task = 0; task < 100; ++task) rows += fmt::format("{},1,0,0,{}\n", 100 + task, task);
  const Graph graph = graph_of(rows);
  const Part part = Plan(graph, {.ranks = 2}).part(0);
  Dataflow dataflow(part, {.memory_bytes = 4000});
  Actions actions;
  const auto run_ready_tasks = [&] {
    for (; actions.ready_tasks > 0; --actions.ready_tasks) {
      dataflow.handle_task_done(dataflow.take_ready(), actions);
    }
  };

  dataflow.start(actions);
  run_ready_tasks();
  EXPECT_EQ(dataflow.tasks_done(), 4);
  dataflow.handle_sent(actions.sends.front(), actions);
  run_ready_tasks();
  EXPECT_EQ(dataflow.tasks_done(), 5);
  EXPECT_THAT(actions.releases, ElementsAre(0));
}

TEST(Dataflow, SendsBeyondTheWindowWaitInTheOrderOfNeed) {
  std::string rows;
  for (int task = 0; task < 10; ++task) rows += fmt::format("{},0,0,8,\n", task);
  for (int task = 0; task < 10; ++task) rows += fmt::format("{},1,0,0,{}\n", 10 + task, task);
  const Graph graph = graph_of(rows);
  const Part part = Plan(graph, {.ranks = 2}).part(0);
  Dataflow dataflow(part, {.sends = 3});
  Actions actions;
  for (dataflow.start(actions); actions.ready_tasks > 0; --actions.ready_tasks)
    dataflow.handle_task_done(dataflow.take_ready(), actions);
  EXPECT_EQ(actions.sends.size(), 3);
  dataflow.handle_sent(actions.sends.back(), actions);
  ASSERT_EQ(actions.sends.size(), 4);
  EXPECT_EQ(actions.sends.back().block, 3);
}

TEST(Dataflow, ReceivesArePostedWithinTheWindowAndTasksRunByPriority) {
  const Graph graph =
      graph_of("0,1,0,8,\n1,1,0,8,\n2,1,0,8,\n3,0,10,0,0\n4,0,20,0,1\n5,0,30,0,2\n");
  const Part part = Plan(graph, {.ranks = 2}).part(0);
  Dataflow dataflow(part, {.receives = 2});
  Actions actions;
  dataflow.start(actions);
  EXPECT_THAT(actions.receives, ElementsAre(3, 4));
  dataflow.handle_received(3, actions);
  dataflow.handle_received(4, actions);
  EXPECT_THAT(actions.receives, ElementsAre(3, 4, 5));
  EXPECT_EQ(actions.ready_tasks, 2);
  EXPECT_EQ(part.blocks[dataflow.take_ready()].task_id, 4);
}

class PartFile : public testing::Test {
 protected:
  PartFile() { write_part(folder_.path(), part_); }

  test::TemporaryFolder folder_;
  Graph graph_ = graph_of("7,0,100,1000,\n8,1,200,50,7\n9,0,300,0,8\n");
  Part part_ = Plan(graph_, {2, 4, 1e9}).part(1);
  std::filesystem::path path_ = part_path(folder_.path(), 1);
};

TEST_F(PartFile, ReadsBack) {
  const Part read = read_part(folder_.path(), 1);
  EXPECT_EQ(read.totals.fingerprint, part_.totals.fingerprint);
  EXPECT_EQ(read.totals.lower_bound_seconds(), part_.totals.lower_bound_seconds());
  EXPECT_THAT(read.tasks, ElementsAre(testing::FieldsAre(200, 1, 1)));
  EXPECT_THAT(read.inputs, ElementsAre(1));
  EXPECT_EQ(read.blocks.at(1).task_id, 7);
  EXPECT_THAT(read.sends, ElementsAre(testing::FieldsAre(0, 300, 2)));
}

TEST_F(PartFile, AnyDamagedByteOrLostTailIsRefused) {
  const auto is_refused = ThrowsMessage<std::runtime_error>(HasSubstr("landfall prepare"));
  for (auto at = std::filesystem::file_size(path_); at-- > 0;) {
    write_part(folder_.path(), part_);
    std::fstream file(path_, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(static_cast<std::streamoff>(at)).peek();
    file.seekp(static_cast<std::streamoff>(at)).put(static_cast<char>(byte ^ 0x40)).flush();
    EXPECT_THAT([&] { read_part(folder_.path(), 1); }, is_refused) << "byte " << at;
    std::filesystem::resize_file(path_, at);
    EXPECT_THAT([&] { read_part(folder_.path(), 1); }, is_refused) << "cut at " << at;
  }
}

TEST_F(PartFile, ThatContradictsItselfIsRefusedDespiteItsChecksum) {
  const std::vector<void (*)(Part&)> changes{
      [](Part& part) { part.blocks.clear(); },
      [](Part& part) { part.blocks.push_back(part.blocks[1]); },
      [](Part& part) { part.blocks[0].position = 3; },
      [](Part& part) { part.blocks[1].source = 2; },
      [](Part& part) { part.inputs[0] = 0; },
      [](Part& part) { part.inputs[0] = 2; },
      [](Part& part) { part.sends[0].destination = 2; },
      [](Part& part) { part.sends[0].needed_at = 0; },
      [](Part& part) { part.tasks[0].inputs_end = 2; },
      [](Part& part) { part.tasks[0].sends_end = 2; },
      [](Part& part) { part.totals.machine.cores = 0; }};
  for (const auto& change : changes) {
    Part part = part_;
    change(part);
    write_part(folder_.path(), part);
    EXPECT_THAT([&] { read_part(folder_.path(), 1); },
                ThrowsMessage<std::runtime_error>(HasSubstr("contradicts itself")))
        << "change " << &change - changes.data();
  }
}

TEST_F(PartFile, AnotherRanksPartIsRefused) {
  std::filesystem::rename(path_, part_path(folder_.path(), 0));
  EXPECT_THAT([&] { read_part(folder_.path(), 0); },
              ThrowsMessage<std::runtime_error>(HasSubstr("holds the part of rank 1")));
}

}  // namespace
}  // namespace landfall::replay

#include <algorithm>
#include <cstdlib>
#include <fstream>

#include "checkpoint/image.hpp"
#include "replay/graph/graph_file.hpp"
#include "replay/plan/dataflow.hpp"
#include "replay/plan/part_file.hpp"
#include "replay/plan/plan.hpp"
#include "replay/resume/remainder.hpp"
#include "replay/run/cuts.hpp"
#include "tests/sim/choices.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::replay {
namespace {

/// Every transfer completes at once.
void run(const Part& part) {
  Cuts cuts(part, 0, part.totals.tasks / 4 + 1, 0);
  Dataflow dataflow(part, {.memory_bytes = 100});
  Actions actions;
  dataflow.start(actions);
  while (!dataflow.finished()) {
    const Actions due = std::exchange(actions, {});
    if (due.sends.empty() && due.receives.empty() && due.ready_tasks == 0) std::abort();
    for (const Actions::Send send : due.sends) dataflow.handle_sent(send, actions);
    for (const BlockIndex block : due.receives) dataflow.handle_received(block, actions);
    for (const BlockIndex block : due.releases) cuts.keeps(block);
    for (std::uint32_t count = 0; count < due.ready_tasks; ++count) {
      const BlockIndex task = dataflow.take_ready();
      cuts.handle_task_done(task, 0);
      dataflow.handle_task_done(task, actions);
    }
  }
}

/// As after the loss of rank 0, whose part the others share. Parts that disagree give an error.
void deal_out(const std::array<Part, 3>& parts) try {
  if (parts[0].totals.machine.ranks != parts.size()) return;
  Layout layout({{{1, 1}, {2, 1}}, {{1}}, {{2}}},
                [&](Rank name) -> const Part& { return parts[name]; });
  for (const Position cut : {0, 3, 5}) remainder_of(layout, 1, cut);
} catch (const std::out_of_range&) {
  return;
}

}  // namespace
}  // namespace landfall::replay

/// The input is noise laid over a sound part, which then gets a new checksum. The file is refused,
/// or gives a part that runs to its end.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace landfall;
  using namespace landfall::replay;
  static const test::TemporaryFolder folder;
  static const Graph graph = parse_graph(
      "task,rank,work_us,bytes,inputs\n"
      "0,0,1,50,\n1,1,1,50,0\n2,2,1,50,0\n3,0,1,50,0 1\n4,0,1,50,1 2 3\n5,1,1,50,4\n6,0,1,50,3 "
      "5\n");
  static const Plan plan(graph, {3});
  write_part(folder.path(), plan.part(0));
  std::ifstream sound(part_path(folder.path(), 0));
  std::string bytes(std::istreambuf_iterator<char>(sound), {});
  bytes.resize(bytes.size() - sizeof(std::uint64_t));
  for (sim::Choices noise(std::as_bytes(std::span(data, size))); !noise.is_over();) {
    char& byte = bytes[noise.any<std::uint16_t>() % bytes.size()];
    byte = noise.any<char>();
  }
  wire::append(bytes, wire::bytes_of(checkpoint::crc64(std::as_bytes(std::span(bytes)))));
  std::ofstream(part_path(folder.path(), 0)) << bytes;
  try {
    const Part part = read_part(folder.path(), 0);
    run(part);
    deal_out({part, plan.part(1), plan.part(2)});
  } catch (const std::runtime_error& refusal) {
    if (!std::string_view(refusal.what()).ends_with("run `landfall prepare` again")) throw;
  }
  return 0;
}

// A model-made test of oneTBB callbacks that do long input or output, and of a cancelled graph.
#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/parallel_for.h>
#include <sys/socket.h>

#include <landfall/adapters/flow_graph.hpp>
#include <landfall/adapters/onetbb.hpp>

#include "common.hpp"

/// Takes a stream from another process, or only waits for its end.
static void read_socket(bool is_busy) {
  static std::array<char, 1 << 16> zeros;
  std::array<char, 16> bytes{};
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) != 0) quit("no socket");
  const pid_t writer = fork();
  if (writer < 0) quit("no process");
  if (writer == 0) {
    for (const double end = now() + 8; now() < end;)
      is_busy ? void(send(ends[1], zeros.data(), zeros.size(), 0)) : pause_for(0.1);
    shutdown(ends[1], SHUT_WR), _exit(0);
  }
  while (recv(ends[0], bytes.data(), bytes.size(), 0) > 0) continue;
}

/// The part that runs on another thread waits for the socket.
static void read_in_a_loop() {
  const auto caller = std::this_thread::get_id();
  std::atomic<bool> is_shared = false;
  tbb::parallel_for(0, 2, [&](int) {
    if (std::this_thread::get_id() != caller) return is_shared = true, read_socket(false);
    within(1, [&] { return is_shared.load(); });
  });
}

/// Each callback keeps its tag in its thread's scratch space. None waits for another.
static void scratch_space(Node& node, bool in_a_loop) {
  constexpr int blocks = 5;
  std::array<std::atomic<Tag>, 2> scratch{};
  std::atomic<int> wrong = 0;
  Tally tally;
  for (int tag = 0; tag < blocks; ++tag) {
    node.receive(0, tag, {}, [&](const Completion& done) {
      std::atomic<Tag>& mine = scratch.at(tbb::this_task_arena::current_thread_index());
      mine = done.tag;
      if (in_a_loop && done.tag == 0) control ? read_socket(false) : read_in_a_loop();
      if (!in_a_loop && done.tag < 2) read_socket(!control);
      wrong += mine != done.tag;
      tally.add(done);
    });
    node.send(0, tag, {}, {}), pause_for(0.2);
  }
  if (!within(15, [&] { return tally.good == blocks; })) quit("not all succeeded");
  judge(wrong == 0, "%d callbacks had their thread's scratch space overwritten", wrong.load());
}

/// Both threads' callbacks wait for later ones. The control leaves a thread free.
static void waits_for_later_ones(Node& node) {
  const int count = control ? 1 : 2;
  static Tally tally;
  for (int tag = 0; tag < count; ++tag)
    node.receive(0, tag, {}, [&node, tag, count](const Completion&) {
      tally.add(TRY(node.receive(0, tag + count, {}, THEN)));
    });
  for (int tag = 0; tag < 2 * count; ++tag) node.send(0, tag, {}, {}), pause_for(0.2);
  within(12, [count] { return tally.good == count; });
  judge(tally.good == count, "%ld of %d waiting callbacks ended in 12 s", tally.good.load(), count);
  _exit(9);
}

/// A send that is too large for its receive fails after the cancel.
static void cancelled_graph(Node& node) {
  const Bytes block(100);
  std::atomic<bool> is_heard = false;
  tbb::flow::graph graph;
  onetbb::SendNode sends(graph, node);
  tbb::flow::function_node<Completion> check(
      graph, tbb::flow::unlimited, [&](const Completion& done) { is_heard = !done.ok(); });
  tbb::flow::make_edge(sends, check);
  check.try_put({}), graph.wait_for_all();  // A graph forgets a cancel from before its first task.
  sends.try_put({0, 7, block});
  if (!control) graph.cancel();
  if (TRY(node.receive(0, 7, {}, THEN)).error.code != ErrorCode::too_large) quit("no failure");
  graph.wait_for_all();
  const bool is_told = !TRY(node.drain(THEN)).ok();
  judge(is_told && is_heard == control, "the drain %s, and the graph %s of the failed send",
        is_told ? "failed" : "succeeded", is_heard ? "heard" : "did not hear");
}

int main(int, char** argv) {
  const tbb::global_control workers(tbb::global_control::max_allowed_parallelism, 3);
  tbb::task_arena arena(2, 0);
  onetbb::ArenaQueue queue(arena);
  Node node = Node::join(Options::from_environment(), queue);
  const std::string name = argv[1];
  if (name == "waits") waits_for_later_ones(node);
  name == "graph" ? cancelled_graph(node) : scratch_space(node, name == "loop");
}

// exit() destroys a static ArenaQueue and its arena, but leaves a local node running. The argument
// says who calls it. The test passes if the process ends with status 0 although that node always
// has more callbacks, and completes one more after the destructors.

#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/task_group.h>
#include <unistd.h>

#include <cstdlib>
#include <iostream>
#include <string_view>
#include <thread>

#include "landfall/adapters/onetbb.hpp"
#include "landfall/landfall.hpp"

namespace {

using namespace std::chrono_literals;

const landfall::Node* running = nullptr;

void complete_one_more() {
  running->drain([](const landfall::Completion&) { std::abort(); });
  std::this_thread::sleep_for(100ms);
}

void keep_a_backlog(const landfall::Completion& /*done*/) {
  running->drain(keep_a_backlog);
  std::this_thread::sleep_for(1ms);
}

/// Each callback starts on a stack that no earlier one has used.
void suspend_for_good(const landfall::Completion& /*done*/) {
  std::this_thread::sleep_for(5ms);
  running->drain(suspend_for_good);
  tbb::task::suspend([](tbb::task::suspend_point) {});
}

bool lingers = false;

/// It comes before any library's initializer, so its handler runs after oneTBB's destructors.
[[gnu::used, gnu::section(".preinit_array")]] void (*const linger_at_the_end)() = [] {
  on_exit([](int, void*) { std::this_thread::sleep_for(lingers ? 200ms : 0ms); }, nullptr);
};

[[noreturn]] void leave() {
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): it is what is tested
}

/// The worker that takes the task has started no callback.
[[noreturn]] void leave_in_a_task(const landfall::Node& node) {
  node.drain([](const landfall::Completion&) {
    static tbb::task_group& group = *new tbb::task_group;
    group.run(leave);
    pause();
  });
  for (;;) pause();
}

struct Rank {
  tbb::global_control workers{tbb::global_control::max_allowed_parallelism, 3};
  tbb::task_arena arena{3};
  landfall::onetbb::ArenaQueue queue{arena};
  landfall::Node node = landfall::Node::join({}, queue);
};

/// Destroys a rank after the adapter's statics, as a host does whose plug-in has made the queue.
Rank* rank_of_a_host = nullptr;
[[gnu::constructor(101)]] void own_a_rank() {
  std::atexit([] { delete rank_of_a_host; });
}

[[noreturn]] void leave_under_a_host() {
  rank_of_a_host = new Rank;
  rank_of_a_host->node.drain([](const landfall::Completion&) { leave(); });
  for (;;) pause();
}

/// Another thread would wait for that lock as it flushes the standard streams.
void leave_in_mains_task_with_a_lock() {
  const Rank rank;
  tbb::task_group().run_and_wait([] {
    flockfile(stdout);
    std::cout.flush();
    leave();
  });
}

/// Nothing stops a local queue, so its callbacks go on to the end.
[[noreturn]] void leave_beside_suspends() {
  const Rank rank;
  running = &rank.node;
  lingers = true;
  running->drain(suspend_for_good);
  std::this_thread::sleep_for(100ms);
  leave();
}

}  // namespace

int main(int /*argc*/, char** argv) {
  if (std::string_view(argv[1]) == "main_beside_suspends") leave_beside_suspends();
  if (std::string_view(argv[1]) == "mains_task") leave_in_mains_task_with_a_lock();
  if (std::string_view(argv[1]) == "callback_under_a_host") leave_under_a_host();
  if (std::string_view(argv[1]) == "task_with_a_static_node") {
    static const Rank rank;
    leave_in_a_task(rank.node);
  }
  std::atexit(complete_one_more);  // Registered first, so it runs after the destructors.
  const tbb::global_control workers(tbb::global_control::max_allowed_parallelism, 3);
  static tbb::task_arena arena(3);
  static landfall::onetbb::ArenaQueue queue(arena);
  const auto node = landfall::Node::join({}, queue);
  running = &node;
  if (std::string_view(argv[1]) == "task") {
    leave_in_a_task(node);
  }
  for (int chain = 0; chain < 64; ++chain) node.drain(keep_a_backlog);
  if (std::string_view(argv[1]) == "main") leave();
  node.drain([](const landfall::Completion&) { leave(); });
  pause();
}

// Callbacks that need a later one, on a runtime with one thread. It prints "done" if they get it.
//   openmp_future   waits on a future, in the control with a second worker
//   onetbb_loops    runs loops until it is stopped, in the control from a task that it spawns
//   onetbb_cancel   cancels its context, or in the control that of a group of its own
#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/task_group.h>

#include <cstdio>
#include <landfall/adapters/onetbb.hpp>
#include <landfall/adapters/openmp.hpp>
#include <landfall/landfall.hpp>
#include <string>

using namespace landfall;

static void submit(ReadyQueue& queue, Function<void()> work) {
  queue.push(Batch(Job::from(std::move(work))));
}

int main(int, char** argv) {
  const std::string name = argv[1];
  const bool control = argv[2][0] == '1';
  std::promise<void> later;
  const std::future<void> has_run = later.get_future();
  if (name == "openmp_future") {
    openmp::TeamQueue queue;
    const Node node = Node::join({}, queue);
    const auto start = [&](const openmp::Finish& finish) {
      node.drain(AtOnce([&](const Completion&) { later.set_value(); }));
      has_run.wait();
      finish({});
    };
    queue.run(start, control ? 3 : 1);
  } else {
    tbb::task_arena alone(1, 0);
    onetbb::ArenaQueue queue(alone);
    const Node node = Node::join({}, queue);
    tbb::task_group group;
    const auto work = [&] {
      if (name == "onetbb_cancel") {
        submit(queue, [&] { later.set_value(); });
        return void(tbb::task::current_context()->cancel_group_execution());
      }
      node.drain(AtOnce([&](const Completion&) { later.set_value(); }));
      while (has_run.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
        tbb::parallel_for(0, 8, [](int) {});
    };
    submit(queue, [&] { control ? group.run(work) : work(); });
    has_run.wait();
    alone.execute([&] { group.wait(); });
  }
  std::puts("done");
}

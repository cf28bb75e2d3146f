// A model-made test: OpenMP programs on a team of four. Rank 1 has the team, and rank 0 sends.
#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <landfall/adapters/openmp.hpp>
#include <landfall/landfall.hpp>
#include <string_view>
#include <thread>

namespace {

using landfall::Completion;
using landfall::Node;
using landfall::openmp::Finish;
using namespace std::chrono_literals;

constexpr int workers = 3;
constexpr int blocks = 8;
bool control = false;
int subtotal = 0;
#pragma omp threadprivate(subtotal)
std::atomic<int> started = 0;
std::atomic<int> ended = 0;

void send(const Node& node, landfall::Tag tag, int value = 0) {
  const std::array block{value};
  landfall::block_on_success([&](auto then) { node.send(1, tag, block, std::move(then)); });
}

void compute_for(std::chrono::milliseconds time) {
  const auto end = landfall::Clock::now() + time;
  while (landfall::Clock::now() < end) continue;
}

// Four blocks come at once. Three take 3 s each, and the fourth callback runs `last`.
void take_four_blocks(const Node& node, auto last) {
  static std::array<std::array<int, 1>, workers + 1> buffers;
  for (auto& buffer : buffers) {
    node.receive(0, 0, buffer, [last](const Completion&) {
      if (started++ < workers) {
        compute_for(control ? 0s : 3s);
        ++ended;
        return;
      }
      while (ended < workers) compute_for(10ms);
      compute_for(500ms);
      std::printf("thread=%d\n", omp_get_thread_num());
      last();
    });
  }
}

// The fourth callback waits on a future for one more block.
void future(const Node& node, const Finish& finish) {
  take_four_blocks(node, [&node, finish] {
    std::array<int, 1> block{};
    std::promise<Completion> promise;
    std::future<Completion> landed = promise.get_future();
    node.receive(0, 1, block, [promise = std::move(promise)](Completion done) mutable {
      promise.set_value(std::move(done));
    });
    finish(landed.get());
  });
}

// The fourth callback has rank 0 crash, and computes until it is told to stop.
void crash(const Node& node, const Finish& finish) {
  static std::atomic<bool> must_stop = false;
  node.receive(0, 1, {}, [finish](const Completion&) {
    must_stop = true;
    finish({});
  });
  take_four_blocks(node, [&node] {
    node.send(0, 2, {}, [](const Completion&) {});
    while (!must_stop) compute_for(10ms);
  });
}

// The fourth callback is in block_on while more blocks land. Each adds to its thread's subtotal.
void subtotals(const Node& node, const Finish& finish) {
  static std::array<std::array<int, 1>, blocks> buffers;
  static std::atomic<int> added = 0;
  take_four_blocks(node, [&node, finish] {
    for (int n = 0; n < blocks; ++n) {
      node.receive(0, 1 + n, buffers.at(n), [&node](const Completion&) {
        ++subtotal;
        if (++added == blocks) node.send(1, 0, {}, [](const Completion&) {});
      });
    }
    finish(landfall::block_on([&](auto then) { node.receive(1, 0, {}, std::move(then)); }));
  });
}

// A detached task receives the block, and a second task depends on it.
void make_tasks(const Node* node, int number, const Finish* finish) {
  static std::array<int, blocks> all;
  int* const block = &all.at(number);
  omp_event_handle_t landed{};
#pragma omp task detach(landed) depend(out : block[0])
  node->receive(
      0, 1 + number, {block, sizeof(int)},
      landfall::AtOnce([event = landed](const Completion&) { omp_fulfill_event(event); }));
#pragma omp task depend(in : block[0])
  if (*block == number && ++ended == blocks) (*finish)({});
}

// Each header announces a block. The control's callback has no captures.
void detach(const Node& node, const Finish& finish) {
  static std::array<std::array<int, 1>, blocks> headers;
  static const Node* const the_node = &node;
  static const Finish the_finish = finish;
  for (auto& header : headers) {
    if (control) {
      node.receive(0, 0, header,
                   [](const Completion&) { make_tasks(the_node, started++, &the_finish); });
    } else {
      node.receive(0, 0, header,
                   [&node](const Completion&) { make_tasks(&node, started++, &the_finish); });
    }
  }
}

void feed(const Node& node, std::string_view name) {
  for (int n = 0; n < (name == "detach" ? blocks : workers + 1); ++n) send(node, 0);
  if (name == "crash") {
    landfall::block_on([&](auto then) { node.receive(1, 2, {}, std::move(then)); });
    std::_Exit(0);  // Its peer sees a crash, and the launcher lets that one run on.
  }
  for (int n = 0; n < (name == "future" ? 1 : blocks); ++n) send(node, 1 + n, n);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string_view name = arguments[1];
  control = std::string_view(arguments[2]) != "0";
  landfall::openmp::TeamQueue queue;
  const Node node = Node::join(landfall::Options::from_environment(), queue);
  std::thread([rank = node.rank()] {
    if (rank == 0) return;
    std::this_thread::sleep_for(17s);
    std::printf("STUCK: %d callbacks began, and %d blocks were used\n", started.load(),
                ended.load());
    std::_Exit(1);
  }).detach();
  if (node.rank() == 0) {
    feed(node, name);
    return 0;
  }
  const auto program = name == "future"   ? future
                       : name == "crash"  ? crash
                       : name == "detach" ? detach
                                          : subtotals;
  const Completion done = queue.run([&](const Finish& end) { program(node, end); }, workers + 1);
  int total = 0;
#pragma omp parallel num_threads(workers + 1) reduction(+ : total)
  total += subtotal;
  std::printf("total=%d\n", total);
  std::puts(done.ok() ? "done" : done.error.message.c_str());
}

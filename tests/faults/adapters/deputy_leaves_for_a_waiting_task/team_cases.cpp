// Small OpenMP programs on two ranks, of which rank 0 has the team. The argument names the case.
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <landfall/adapters/openmp.hpp>
#include <landfall/landfall.hpp>
#include <string>
#include <vector>

using landfall::AtOnce;
using landfall::block_on;
using landfall::Callback;
using landfall::Completion;
using landfall::Message;
using landfall::Node;
using landfall::Tag;
using landfall::openmp::Finish;
using landfall::openmp::TeamQueue;

namespace {

const bool is_control = std::atoi(std::getenv("CONTROL")) != 0;

void tell(Node& node, Tag tag) {
  block_on([&](Callback then) { node.send(1 - node.rank(), tag, {}, std::move(then)); });
}
void hear(Node& node, Tag tag) {
  block_on([&](Callback then) { node.receive(1 - node.rank(), tag, {}, std::move(then)); });
}

// `callback` comes while the only worker computes.
void after_a_kernel(TeamQueue& team, Node& node, const auto& callback) {
  team.run(
      [&](const Finish& finish) {
        node.receive(1, 0, {}, [&, finish](Completion) {
          node.send(1, 9, {}, {});
          callback(finish);
        });
        usleep(is_control ? 200'000 : 1500'000);
      },
      2);
  std::puts("done");
}

// On rank 1. It returns 4 s after that callback has begun.
void start_the_callback(Node& node) {
  tell(node, 0);
  hear(node, 9);
  sleep(4);
}

// Each of two tasks needs an input, which comes late.
void futures(TeamQueue& team, Node& node) {
  if (node.rank() == 1) {
    start_the_callback(node);
    for (const Tag tag : {1, 2}) tell(node, tag);
    return;
  }
  static std::array<std::promise<void>, 2> inputs;
  static std::atomic<int> left = 2;
  for (int i = 0; i < 2; ++i)
    node.receive(1, 1 + i, {}, AtOnce([i](Completion) { inputs[i].set_value(); }));
  // NOLINTNEXTLINE(performance-unnecessary-value-param): its tasks need a copy.
  after_a_kernel(team, node, [](Finish finish) {
    for (int i = 0; i < 2; ++i) {
#pragma omp task firstprivate(i, finish)
      {
        inputs[i].get_future().wait();
        if (--left == 0) finish({});
      }
    }
  });
}

// The task that begins first searches until a callback stops it. The other waits, with `block_on`,
// for the peer's verdict on that search.
void search(TeamQueue& team, Node& node) {
  if (node.rank() == 1) {
    start_the_callback(node);
    tell(node, 1);
    hear(node, 2);
    return tell(node, 3);
  }
  static std::atomic<bool> must_stop = false;
  static std::atomic<int> begun = 0;
  static Node* const own = &node;
  node.receive(1, 1, {}, AtOnce([](Completion) { must_stop = true; }));
  // NOLINTNEXTLINE(performance-unnecessary-value-param): its tasks need a copy.
  after_a_kernel(team, node, [](Finish finish) {
    for (int i = 0; i < 2; ++i) {
#pragma omp task firstprivate(finish)
      if (begun++ == 0) {
        while (!must_stop) usleep(1000);
        own->send(1, 2, {}, {});
      } else {
        hear(*own, 3);
        finish({});
      }
    }
  });
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): its tasks need a copy.
void work_on(std::byte first, std::atomic<int>* left, Finish finish) {
#pragma omp task firstprivate(first, left, finish)
  {
    usleep(20'000 * std::to_integer<int>(first));
    if (--*left == 0) finish({});
  }
}

// The handler copies one byte of each message for a task. The subscription has room for two.
void memory(TeamQueue& team, Node& node) {
  constexpr int count = 200;
  constexpr std::size_t bytes = 8 << 20;
  if (node.rank() == 1) {
    const std::vector<char> tile(bytes, 5);
    for (int i = 0; i < count; ++i) node.send(0, 1, tile, {});
    block_on([&](Callback then) { node.drain(std::move(then)); });
    return;
  }
  std::atomic<int> left = count;
  team.run(
      [&](const Finish& finish) {
        const auto by_reference = [&left, finish](const Message& message) {
          work_on(message.bytes()[0], &left, finish);
        };
        landfall::MessageHandler handler = by_reference;
        if (is_control) handler = [by_reference](Message message) { by_reference(message); };
        node.subscribe(1, {.bytes = 2 * bytes}, handler);
      },
      3);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  std::printf("peak=%ld\n", usage.ru_maxrss >> 10);
}

// The only worker waits for a future that a later callback sets.
void one_future(TeamQueue& team, Node& node) {
  if (node.rank() == 1) return tell(node, 0);
  std::promise<void> input;
  team.run(
      [&](const Finish& finish) {
        node.receive(1, 0, {}, AtOnce([&](Completion) { input.set_value(); }));
        input.get_future().wait();
        finish({});
      },
      2);
  std::puts("done");
}

}  // namespace

int main(int, char** argv) {
  const std::string name = argv[1];
  TeamQueue team;
  Node node = Node::join(landfall::Options::from_environment(), team);
  std::fputs("started\n", stderr);
  if (name == "futures") futures(team, node);
  if (name == "search") search(team, node);
  if (name == "future") one_future(team, node);
  if (name == "memory") memory(team, node);
}

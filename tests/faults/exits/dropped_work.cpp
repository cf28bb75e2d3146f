// A model-made test: rank 0 drops a `Pending` whose operation fails, and then drains.
#include <array>
#include <cstdio>
#include <landfall/coroutine.hpp>
#include <landfall/landfall.hpp>
#include <string_view>

namespace {

using landfall::Node;
using landfall::Pending;

bool control = false;

bool drains(const Node& node) {
  return landfall::block_on([&](auto then) { node.drain(std::move(then)); }).ok();
}

// Rank 1 has left, so no sum can be made.
void sums(const Node& node) {
  landfall::block_on([&](auto then) { node.receive(1, 0, {}, std::move(then)); });
  int missed = 0;
  for (landfall::ChannelId id = 1; id <= 20000; ++id) {
    landfall::Collectives group(node.channel(id));
    std::array values{1.0};
    if (control) {
      group.allreduce(values, landfall::Reduce::sum, {});
    } else {
      (void)landfall::async_allreduce(group, values, landfall::Reduce::sum);
    }
    missed += drains(node) ? 1 : 0;
  }
  std::printf("missed=%d\n", missed);
}

// Rank 1 leaves while the send and the drain are pending.
void copy(const Node& node) {
  const std::array record{1};
  if (control) {
    (void)node.send_copy(1, 0, record);
  } else {
    (void)Pending([&](auto then) { return node.send_copy(1, 0, record, std::move(then)); });
  }
  const landfall::Completion drained = landfall::block_on([&](auto then) {
    node.drain(std::move(then));
    node.send(1, 1, {}, [](const landfall::Completion&) {});
  });
  std::printf("missed=%d\n", drained.ok() ? 1 : 0);
}

// The program cancels one send, and the next on its tag goes with it.
void cancel(const Node& node) {
  static const std::array record{1};
  const auto first = node.send(1, 0, record, [](const landfall::Completion&) {});
  if (control) {
    node.send(1, 0, record, {});
  } else {
    (void)landfall::async_send(node, 1, 0, record);
  }
  node.cancel(first);
  std::printf("missed=%d\n", drains(node) && !node.close() ? 1 : 0);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string_view name = arguments[1];
  control = std::string_view(arguments[2]) != "0";
  landfall::ThreadPool pool(2);
  const Node node = Node::join(landfall::Options::from_environment(), pool);
  landfall::block_on_success([&](auto then) { node.barrier(std::move(then)); });
  if (node.rank() == 0) {
    (name == "sums" ? sums : name == "copy" ? copy : cancel)(node);
  } else if (name != "sums") {
    landfall::block_on([&](auto then) { node.receive(0, 1, {}, std::move(then)); });
  }
  std::printf("close=%s\n", node.close() ? "fails" : "ok");
}

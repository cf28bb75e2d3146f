// A model-made test: rank 0 drops a `Pending` whose callback it has wrapped, as for tracing. The
// operation fails.
#include <array>
#include <landfall/coroutine.hpp>

#include "common.hpp"

namespace {

Callback traced(Callback then) {
  if (is_control()) return then;
  return [then = std::move(then)](Completion done) mutable { then(std::move(done)); };
}

}  // namespace

int main() {
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  const auto drain = [&] { return block_on([&](auto then) { node.drain(std::move(then)); }); };
  const std::array record{1};
  if (node.rank() == 1) {
    block_on([&](auto then) { node.send(0, 8, record, std::move(then)); });
  } else {
    const OperationId earlier = node.send(1, 7, record, [](const Completion&) {});
    (void)Pending([&](auto then) { return node.send(1, 7, record, traced(std::move(then))); });
    node.cancel(earlier);
    say("send=%s", code_of(drain()));
    {
      const Pending too_small(
          [&](auto then) { return node.receive(1, 8, {}, traced(std::move(then))); });
      drain();
    }
    say("receive=%s", code_of(drain()));
  }
  meet(node);
}

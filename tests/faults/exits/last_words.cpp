// A model-made test: an operation of rank 0 fails, since its message is too large. The program has
// not heard of that when it calls exit(0).
#include <array>
#include <landfall/coroutine.hpp>

#include "common.hpp"

namespace {

std::array<char, 100> small;
const std::array<char, 200> large{};

Detached await_a_block(Channel channel) {
  const Completion done = co_await async_receive(channel, 1, 7, small);
  say("heard=%s", code_of(done));
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const bool is_awaited = std::string_view(arguments[1]) == "awaited";
  std::atomic<long>& has_failed = *shared_counters();
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  if (node.rank() == 1) {
    say("send=%s", code_of(block_on([&](auto then) { node.send(0, 7, large, std::move(then)); })));
    has_failed = 1;
    return 0;
  }
  std::optional<Pending> held;
  if (is_awaited || is_control()) pool.submit([] { sleep_for(100s); });
  if (is_control()) {
    node.receive(1, 7, small, [](const Completion& done) { say("heard=%s", code_of(done)); });
  } else if (is_awaited) {
    await_a_block(node);
  } else {
    held = async_receive(node, 1, 7, small);
  }
  std::exit(await(20, [&] { return has_failed != 0; }) ? 0 : 2);
}

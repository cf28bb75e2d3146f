// A model-made test: rank 0 drops a `Pending` whose callback also owns the buffer, and drains.
#include <cstdio>
#include <landfall/coroutine.hpp>
#include <landfall/landfall.hpp>
#include <string_view>

using namespace landfall;

int main(int /*count*/, char** words) {
  const bool is_send = std::string_view(words[1]) == "send";
  const bool is_control = std::string_view(words[2]) != "0";
  ThreadPool pool(2);
  const Node node = Node::join(Options::from_environment(), pool);
  const bool sends = is_send == (node.rank() == 0);
  const auto buffer = std::make_shared<std::vector<char>>(sends ? 16 : 8);
  const auto post = [&](Callback done) {  // Both ends fail with `too_large`.
    return sends ? node.send(1 - node.rank(), 0, *buffer, std::move(done))
                 : node.receive(1 - node.rank(), 0, *buffer, std::move(done));
  };
  if (node.rank() == 1) {
    block_on([&](auto then) { node.receive(0, 1, {}, std::move(then)); });
    block_on(post);
    block_on([&](auto then) { node.receive(0, 1, {}, std::move(then)); });
    return 0;
  }
  (void)Pending([&](Callback done) {
    if (is_control) return post(std::move(done));
    return post([buffer, done = std::move(done)](Completion end) mutable { done(std::move(end)); });
  });
  const Completion drained = block_on([&](auto then) {
    node.drain(std::move(then));
    node.send(1, 1, {}, [](const Completion&) {});
  });
  std::printf("drain=%s close=%s\n", drained.ok() ? "ok" : "fails", node.close() ? "fails" : "ok");
}

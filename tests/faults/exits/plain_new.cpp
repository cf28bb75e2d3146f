// An `operator new` that calls no handler fails once on the control thread. Two ranks.
#include <sys/prctl.h>

#include <array>

#include "common.hpp"

std::atomic<bool> must_fail = false;

[[gnu::noinline]] void* operator new(std::size_t size) {
  std::array<char, 16> name{};
  prctl(PR_GET_NAME, name.data());
  if (std::string_view(name.data()) == "lf-control" && must_fail.exchange(false))
    throw std::bad_alloc();
  return std::malloc(size);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*size*/) noexcept {
  std::free(memory);
}

int main() {
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  meet(node);
  say("joined=%d", 1);
  std::vector<char> tile(8 << 20);
  must_fail = node.rank() == 1 && !is_control();
  const Completion done = block_on([&](auto then) {
    node.rank() == 1 ? node.receive(0, 7, tile, std::move(then))
                     : node.send(1, 7, tile, std::move(then));
  });
  if (node.rank() == 1 && !must_fail) say("receive=%s", code_of(done));
  meet(node);
}

// Each of two ranks sends the other its PROGRAM, a number, and prints the one that it receives.
#include <array>
#include <cstdio>
#include <landfall/landfall.hpp>

#ifndef PROGRAM
#define PROGRAM 1
#endif

using namespace landfall;

int main() try {
  ThreadPool pool;
  std::array<char, 1> out{PROGRAM}, in{};
  const Node node = Node::join(Options::from_environment(), pool);
  const Rank peer = 1 - node.rank();
  node.send(peer, 1, out, [](auto) {});
  block_on_success([&](auto then) { node.receive(peer, 1, in, std::move(then)); });
  std::printf("program %d heard program %d\n", out[0], in[0]);
  block_on_success([&](auto then) { node.drain(std::move(then)); });
  return 0;
} catch (const std::exception& failure) {
  std::fprintf(stderr, "greeter: %s\n", failure.what());
  return 1;
}

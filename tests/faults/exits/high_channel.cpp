// A model-made test of a job without views. Rank 1 crashes once. Rank 0 then sends "1" and "2" to
// its replacement, which posts one receive after the first has come.
#include <csignal>

#include "common.hpp"

int main() {
  ThreadPool pool(2);
  std::atomic<bool> is_back = false;
  const Node node = Node::join(Options::from_environment(), pool);
  const Channel channel = node.channel(is_control() ? 0xF0000001 : 0xF0000000);
  const auto report = [](const Completion& done) { say("first_send=%s", code_of(done)); };
  if (node.rank() == 0) {
    node.on_peer_event([&](const PeerEvent& event) {
      if (event.kind == PeerEvent::Kind::ready) node.readmit(event.peer);
      if (event.kind == PeerEvent::Kind::readmitted) is_back = true;
    });
    if (!await(30, [&] { return is_back.load(); })) return 2;
    channel.send(1, 1, {"1", 1}, report);
    block_on_success([&](auto then) { node.send(1, 0, {}, std::move(then)); });
    block_on<Completion>([&](auto then) { channel.send(1, 1, {"2", 1}, std::move(then)); });
    return 0;
  }
  if (node.generation() == 0) raise(SIGKILL);
  char got = 0;
  block_on_success([&](auto then) { node.receive(0, 0, {}, std::move(then)); });
  block_on_success([&](auto then) { channel.receive(0, 1, {&got, 1}, std::move(then)); });
  say("got=%c", got);
}

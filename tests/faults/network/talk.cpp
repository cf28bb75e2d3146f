// A rank that does what its standard input says: "send|receive PEER TAG BYTES". It prints one line
// for each result.
#include <cstdio>
#include <iostream>
#include <landfall/landfall.hpp>
#include <landfall/thread_pool.hpp>
#include <memory>
#include <vector>
using namespace landfall;
int main() try {
  setlinebuf(stdout);
  ThreadPool pool(1);
  Node node = Node::join(Options::from_environment(), pool);
  node.on_peer_event([&](const PeerEvent& event) {
    if (event.kind != PeerEvent::Kind::ready) return;
    node.readmit(event.peer, [peer = event.peer](Completion done) {
      printf("readmit %u %s\n", peer, done.ok() ? "ok" : done.error.message.c_str());
    });
  });
  node.inspect(
      [&](Snapshot state) { printf("join 0 ok %s\n", state.peers[state.rank].address.c_str()); });
  std::string verb;
  Rank peer;
  Tag tag;
  std::size_t size;
  while (std::cin >> verb >> peer >> tag >> size) {
    auto pattern = [tag, size] {
      std::vector<char> bytes(size);
      for (std::size_t i = 0; i < size; ++i) bytes[i] = char(i * 7 + i / 251 + tag);
      return bytes;
    };
    auto block =
        std::make_shared<std::vector<char>>(verb == "send" ? pattern() : std::vector<char>(size));
    auto report = [=](Completion done) {
      printf("%s %lu %s\n", verb.c_str(), tag,
             !done.ok()            ? done.error.message.c_str()
             : *block == pattern() ? "ok"
                                   : "wrong bytes");
    };
    verb == "send" ? node.send(peer, tag, *block, report) : node.receive(peer, tag, *block, report);
  }
} catch (const Exception& error) {
  printf("join 0 %s\n", error.what());
  return 1;
}

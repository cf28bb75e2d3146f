// The last rank's first process is killed. The others notice and carry on with rank 0, as does the
// replacement if the program is given an argument.

#include <csignal>
#include <iostream>
#include <landfall/landfall.hpp>
#include <thread>

namespace {

using landfall::block_on;
using landfall::Completion;
using landfall::ErrorCode;
using landfall::Node;
using landfall::Rank;

enum : landfall::Tag { ready_tag, never_sent_tag, rank_tag };

void expect(ErrorCode code, const Completion& done) {
  if (done.error.code != code) throw std::runtime_error("unexpected: " + done.error.message);
}

Completion send(const Node& node, Rank to, landfall::Tag tag) {
  const std::vector<Rank> own{node.rank()};
  return block_on([&](auto then) { node.send(to, tag, own, std::move(then)); });
}

Completion receive(const Node& node, Rank from, landfall::Tag tag, std::vector<Rank>& value) {
  return block_on([&](auto then) { node.receive(from, tag, value, std::move(then)); });
}

}  // namespace

int main(int argc, char** /*argv*/) {
  landfall::ThreadPool pool;
  const Node node = Node::join(landfall::Options::from_environment(), pool);
  const Rank victim = node.size() - 1;
  const bool is_replaced = argc > 1;
  std::vector<Rank> value(1);

  if (node.rank() == victim && node.generation() == 0) {
    for (Rank rank = 0; rank < victim; ++rank)
      expect(ErrorCode::ok, receive(node, rank, ready_tag, value));
    std::raise(SIGKILL);
  }
  if (node.rank() != victim) {
    send(node, victim, ready_tag);  // Its confirmation may die with the victim.
    expect(ErrorCode::peer_lost, receive(node, victim, never_sent_tag, value));
    std::cout << "lost rank " << victim << std::endl;
  }
  if (node.rank() != 0) {
    expect(ErrorCode::ok, send(node, 0, rank_tag));
    return 0;
  }
  if (is_replaced) {
    while (!block_on([&](auto then) { node.readmit(victim, std::move(then)); }).ok()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }
  std::cout << "heard from";
  for (Rank rank = 1; rank < (is_replaced ? node.size() : victim); ++rank) {
    expect(ErrorCode::ok, receive(node, rank, rank_tag, value));
    std::cout << ' ' << value[0];
  }
  std::cout << '\n';
}

// landfall run -n 4 -- build/release/bin/hello
#include <iostream>
#include <landfall/landfall.hpp>
#include <latch>
#include <string>

int main() {
  landfall::ThreadPool pool;  // Or your scheduler's own ready queue.
  auto node = landfall::Node::join(landfall::Options::from_environment(), pool);
  const landfall::Rank next = (node.rank() + 1) % node.size();
  const landfall::Rank previous = (node.rank() + node.size() - 1) % node.size();
  const landfall::Tag tag = 7;
  const std::string greeting = "hello from rank " + std::to_string(node.rank());
  std::string inbox(64, '\0');
  std::latch finished(2);

  node.receive(previous, tag, inbox, [&](const landfall::Completion& done) {  // Runs as a task.
    std::cout << (done.ok() ? inbox.substr(0, done.size) : done.error.message) << '\n';
    finished.count_down();
  });
  node.send(next, tag, greeting, [&](const landfall::Completion& done) {  // The receiver has it.
    if (!done.ok()) std::cerr << done.error.message << '\n';
    finished.count_down();
  });
  finished.wait();  // Asleep: there is nothing to poll.
}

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
  std::string errors;
  std::latch finished(2);

  const auto finish = [&](const landfall::Completion& done) {  // Runs as a task of the pool.
    if (!done.ok()) errors += done.error.message + '\n';
    finished.count_down();
  };
  node.receive(previous, tag, inbox, finish);
  node.send(next, tag, greeting, finish);  // Finishes when the receiver has it.
  finished.wait();                         // Asleep: there is nothing to poll.

  std::cerr << errors;
  std::cout << inbox.c_str() << '\n';
  return errors.empty() ? 0 : 1;
}

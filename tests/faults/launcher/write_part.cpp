// Each rank writes a file, and addresses no other.
#include <fstream>
#include <iostream>
#include <landfall/landfall.hpp>

int main() try {
  landfall::ThreadPool pool;
  const auto node = landfall::Node::join(landfall::Options::from_environment(), pool);
  std::ofstream("part." + std::to_string(node.rank())) << "done\n";
} catch (const std::exception& failure) {
  std::cerr << failure.what() << '\n';
  return 1;
}

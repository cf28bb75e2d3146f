// A small tool that gives up by aborting its own job.
#include <iostream>
#include <landfall/landfall.hpp>

int main() try {
  landfall::ThreadPool pool;
  landfall::Node::join(landfall::Options::from_environment(), pool).abort(3, "no cached mesh");
} catch (const std::exception& failure) {
  std::cerr << failure.what() << '\n';
  return 1;
}

// Two ranks trade records and tiles, with no race.

#include <condition_variable>
#include <mutex>
#include <vector>

#include "landfall/landfall.hpp"

int main() {
  std::mutex mutex;
  std::condition_variable changed;
  int ended = 0;
  int wrong = 0;
  landfall::ThreadPool pool(2, landfall::WorkerClass::normal);
  const auto node = landfall::Node::join(landfall::Options::from_environment(), pool);
  const auto count = [&](const landfall::Completion& done) {
    const std::lock_guard lock(mutex);
    wrong += done.ok() ? 0 : 1;
    ++ended;
    changed.notify_one();
  };
  for (int round = 1; round <= 10; ++round) {
    const std::vector<int> out(round % 2 == 0 ? 1 << 10 : 1 << 18, round);
    std::vector<int> in(out.size());
    node.receive(1 - node.rank(), round, in, count);
    node.send(1 - node.rank(), round, out, count);
    std::unique_lock lock(mutex);
    changed.wait(lock, [&] { return ended == 2 * round; });
    wrong += in == out ? 0 : 1;
  }
  return wrong;
}

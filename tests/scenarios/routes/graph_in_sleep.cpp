// Runs one rank's part of a task graph, and sleeps for the length of each task. So a few cores can
// stand for hundreds of hosts, and a rank that waits cannot lend its core to those that do not.
// Each line of the file part-RANK is a task: ID MICROSECONDS BYTES INPUT... / CONSUMING_RANK...
#include <condition_variable>
#include <cstring>
#include <fstream>
#include <map>
#include <mutex>
#include <set>
#include <sstream>

#include "field/support.hpp"

using namespace landfall;
using namespace landfall::scenario;

namespace {

struct Task {
  u64 microseconds = 0;
  u64 bytes = 0;
  u64 missing_inputs = 0;
  std::vector<Rank> consumers{};
};

char filler_of(u64 id) { return static_cast<char>(id % 251); }

class Part {
 public:
  explicit Part(Rank rank) {
    std::ifstream file(fmt::format("part-{}", rank));
    for (std::string line; std::getline(file, line);) {
      std::istringstream words(line);
      u64 id = 0;
      words >> id;
      Task& task = tasks_[id];
      words >> task.microseconds >> task.bytes;
      for (u64 input = 0; words >> input; ++task.missing_inputs) waiters_.emplace(input, id);
      words.clear();
      words.ignore();
      for (Rank consumer = 0; words >> consumer;) task.consumers.push_back(consumer);
      if (task.missing_inputs == 0) ready_.insert(id);
    }
  }

  void take(const Message& message) {
    u64 id = 0;
    std::memcpy(&id, message.bytes().data(), sizeof id);
    const auto rest = message.bytes().subspan(sizeof id);
    if (std::ranges::count(rest, static_cast<std::byte>(filler_of(id))) != std::ssize(rest))
      fail(fmt::format("block {} is wrong", id));
    note_done(id);
  }

  void run(const Node& node) {
    for (std::size_t left = tasks_.size(); left > 0; --left) {
      const u64 id = next_ready();
      const Task& task = tasks_.at(id);
      sleep_for(static_cast<double>(task.microseconds) / 1e6);
      const auto block = std::make_shared<Bytes>(task.bytes, filler_of(id));
      std::memcpy(block->data(), &id, sizeof id);
      for (const Rank consumer : task.consumers)
        node.send(consumer, 0, *block, [block](const Completion& done) { must_succeed(done); });
      note_done(id);
    }
  }

 private:
  u64 next_ready() {
    std::unique_lock lock(mutex_);
    has_ready_.wait(lock, [this] { return !ready_.empty(); });
    return ready_.extract(ready_.begin()).value();
  }

  void note_done(u64 id) {
    const std::lock_guard lock(mutex_);
    if (!done_.insert(id).second) fail(fmt::format("block {} came twice", id));
    for (auto [waiter, end] = waiters_.equal_range(id); waiter != end; ++waiter) {
      if (--tasks_.at(waiter->second).missing_inputs == 0) ready_.insert(waiter->second);
    }
    if (!ready_.empty()) has_ready_.notify_one();
  }

  std::map<u64, Task> tasks_;
  std::multimap<u64, u64> waiters_;
  std::mutex mutex_;
  std::condition_variable has_ready_;
  std::set<u64> ready_;
  std::set<u64> done_;
};

}  // namespace

int main() {
  const Options options = Options::from_environment();
  Part part(options.rank);
  ThreadPool pool(1, WorkerClass::normal);
  Node node = Node::join(options, pool);
  node.subscribe(0, {.bytes = 512 * mib}, [&](const Message& message) { part.take(message); });
  meet(node);
  const double began = now();
  log_line("began");
  part.run(node);
  meet(node);
  log_line("took {}", now() - began);
}

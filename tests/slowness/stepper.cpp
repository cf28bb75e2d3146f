// A job for `landfall top` to look at. Each step computes, and trades blocks with four neighbours.
// Usage: stepper steps|tasks|stuck [SLOW_RANK]
//   steps  The main thread computes, and then posts its transfers and waits for them.
//   tasks  A worker computes when a step's blocks have come. Receives are posted eight steps ahead.
//   stuck  The same, but the only worker never returns from its first task.
// Computing is a sleep, so that many ranks fit on a few cores. The slow rank takes twice as long.

#include <array>
#include <atomic>
#include <cstdlib>
#include <latch>
#include <random>
#include <thread>

#include "landfall/landfall.hpp"

namespace {

using namespace landfall;
using namespace std::chrono_literals;

constexpr std::size_t steps_ahead = 8;

class Stepper {
 public:
  Stepper(const Node& node, bool is_slow)
      : node_(node), slowdown_(is_slow ? 2 : 1), random_(node.rank()) {
    const Rank far = node.size() > 8 ? 8 : 1;
    for (const Rank offset : {Rank{1}, node.size() - 1, far, node.size() - far})
      neighbours_.push_back((node.rank() + offset) % node.size());
  }

  [[noreturn]] void run_steps() {
    for (Tag step = 0;; ++step) {
      compute();
      const auto done = std::make_shared<std::latch>(2 * neighbours_.size());
      receive_blocks(step, [done] { done->count_down(); });
      send_blocks(step, [done] { done->count_down(); });
      done->wait();
    }
  }

  [[noreturn]] void run_tasks() {
    for (Tag step = 0; step < steps_ahead; ++step) await_step(step);
    send_blocks(0, [] {});
    for (;;) std::this_thread::sleep_for(1h);
  }

 private:
  void await_step(Tag step) {
    receive_blocks(step, [this, step, arrived = std::make_shared<std::size_t>()] {
      if (++*arrived < neighbours_.size()) return;
      await_step(step + steps_ahead);
      compute();
      send_blocks(step + 1, [] {});
    });
  }

  /// A large job steps less often and with smaller blocks, so that its traffic fits on one host.
  void compute() {
    const int milliseconds = std::uniform_int_distribution(45, 55)(random_);
    std::this_thread::sleep_for(milliseconds * slowdown_ * (1 + node_.size() / 128 * 8) * 1ms);
  }

  static Callback checked(const auto& then) {
    return [then](const Completion& done) { done.ok() ? then() : std::_Exit(1); };
  }

  void send_blocks(Tag step, const auto& then) {
    for (const Rank peer : neighbours_)
      node_.send(peer, step, block_, checked(then), {.label = "halo"});
  }

  void receive_blocks(Tag step, const auto& then) {
    for (std::size_t i = 0; i < neighbours_.size(); ++i) {
      std::vector<char>& inbox = inboxes_.at(step % steps_ahead).at(i);
      inbox.resize(block_.size());
      node_.receive(neighbours_[i], step, inbox, checked(then), {.label = "halo"});
    }
  }

  const Node& node_;
  int slowdown_;
  std::minstd_rand random_;
  std::vector<Rank> neighbours_;
  std::vector<char> block_ = std::vector<char>(node_.size() > 128 ? 4 << 10 : 256 << 10);
  std::array<std::array<std::vector<char>, 4>, steps_ahead> inboxes_;
};

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  ThreadPool pool(1, WorkerClass::normal);
  const Node node = Node::join(Options::from_environment(), pool);
  Stepper stepper(node, words.size() > 1 && words[1] == std::to_string(node.rank()));
  if (words.at(0) == "stuck") pool.submit([] { std::this_thread::sleep_for(24h); });
  words.at(0) == "steps" ? stepper.run_steps() : stepper.run_tasks();
}

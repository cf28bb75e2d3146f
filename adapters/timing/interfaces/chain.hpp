#pragma once

#include <latch>
#include <memory>
#include <stdexcept>
#include <utility>
#include <vector>

#include "landfall/collectives.hpp"
#include "landfall/store.hpp"

namespace landfall::timing {

enum class Feature { message, get, allreduce };
enum class Step { send, receive, get, allreduce };

/// One of two ranks' part in a series of operations, each of which waits for the one before. A
/// message goes back and forth, and both ranks get each other's block.
struct Chain {
  /// What to post now. It writes the step's number into data that this rank gives.
  Step begin_step() {
    if (feature == Feature::get) return Step::get;
    const bool gives = (steps_left + channel.rank()) % 2 == 0;
    values.back() = gives ? steps_left : 0;
    if (feature == Feature::allreduce) return Step::allreduce;
    return gives ? Step::send : Step::receive;
  }

  /// These check the result, and return whether a step is left.
  bool end_step(bool ok) { return count(ok && values.back() == steps_left); }
  bool end_get(const void* block, std::size_t size) {
    return count(size == size_bytes() &&
                 static_cast<const double*>(block)[values.size() - 1] == channel.id());
  }
  /// Unpins the block, or the next get would find it in the cache.
  bool end_get(Pinned& block) {
    const Pinned last = std::exchange(block, {});
    return end_get(last.data(), last.size());
  }

  [[nodiscard]] Rank peer() const { return 1 - channel.rank(); }
  [[nodiscard]] std::size_t size_bytes() const { return values.size() * sizeof(double); }

  Feature feature;
  int steps_left;
  Channel
      channel;  ///< Its id is also the key of the block to get, and each of that block's values.
  const Store& store;
  std::latch& ended;
  std::vector<double> values;
  std::vector<double> published = std::vector<double>(values.size(), channel.id());
  Collectives group{channel.channel(channel.id() + 1)};

 private:
  bool count(bool is_right) {
    if (!is_right) throw std::runtime_error("an operation failed, or gave a wrong result");
    if (--steps_left > 0) return true;
    ended.count_down();
    return false;
  }
};

/// An interface to Landfall, and the scheduler that goes with it.
class Interface {
 public:
  virtual ~Interface() = default;

  virtual ReadyQueue& queue() = 0;
  /// Returns once all of them have ended. They share their latch.
  virtual void run(std::vector<Chain>& chains) = 0;
};

/// Posts one step through the C++ interface. Its callback calls `go_on` unless it was the last.
void post_step(Chain& chain, auto go_on) {
  const auto then = [&chain, go_on](const Completion& done) {
    if (chain.end_step(done.ok())) go_on(chain);
  };
  switch (chain.begin_step()) {
    case Step::send:
      chain.channel.send(chain.peer(), 0, chain.values, then);
      break;
    case Step::receive:
      chain.channel.receive(chain.peer(), 0, chain.values, then);
      break;
    case Step::allreduce:
      chain.group.allreduce(chain.values, Reduce::sum, then);
      break;
    case Step::get:
      chain.store.get(chain.peer(), chain.channel.id(),
                      [&chain, go_on](const Completion&, Pinned block) {
                        if (chain.end_get(block)) go_on(chain);
                      });
  }
}

std::unique_ptr<Interface> make_cpp(unsigned workers);
std::unique_ptr<Interface> make_c(unsigned workers);
std::unique_ptr<Interface> make_coroutines(unsigned workers);
std::unique_ptr<Interface> make_onetbb(unsigned workers);
std::unique_ptr<Interface> make_openmp(unsigned workers);
std::unique_ptr<Interface> make_starpu(unsigned workers);

}  // namespace landfall::timing

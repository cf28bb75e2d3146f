// The interfaces in which the callback of one step posts the next.
#include <thread>

#include "chain.hpp"
#include "landfall/adapters/onetbb.hpp"
#include "landfall/adapters/openmp.hpp"
#include "landfall/c_handles.hpp"
#include "landfall/coroutine.hpp"

namespace landfall::timing {
namespace {

void in_cpp(Chain& chain) { post_step(chain, in_cpp); }

void in_c(Chain& chain) {
  const auto then = [](void* context, const landfall_completion* done) {
    Chain& chain = *static_cast<Chain*>(context);
    if (chain.end_step(done->code == landfall_ok)) in_c(chain);
  };
  const auto after_get = [](void* context, const landfall_completion*, landfall_pinned* block,
                            std::size_t count) {
    Chain& chain = *static_cast<Chain*>(context);
    const bool goes_on =
        count == 1 ? chain.end_get(block->data, block->size) : chain.end_step(false);
    landfall_unpin(block);
    if (goes_on) in_c(chain);
  };
  const landfall_channel* const channel = c_channel(chain.channel);
  const landfall_block_name name{chain.peer(), chain.channel.id()};
  double* const values = chain.values.data();
  landfall_code code = landfall_ok;
  switch (chain.begin_step()) {
    case Step::send:
      code = landfall_send(channel, chain.peer(), 0, values, chain.size_bytes(), then, &chain,
                           nullptr);
      break;
    case Step::receive:
      code = landfall_receive(channel, landfall_only(chain.peer()), 0, values, chain.size_bytes(),
                              then, &chain, nullptr);
      break;
    case Step::allreduce:
      code = landfall_allreduce(c_collectives(chain.group), values, chain.values.size(),
                                landfall_double, landfall_sum, then, &chain);
      break;
    case Step::get:
      code = landfall_store_get(c_store(chain.store), &name, 1, after_get, &chain, nullptr);
  }
  if (code != landfall_ok) throw std::runtime_error(landfall_last_error());
}

Detached in_a_coroutine(Chain& chain) {
  for (bool goes_on = true; goes_on;) {
    const Step step = chain.begin_step();
    if (step == Step::get) {
      auto [done, block] = co_await async_get(chain.store, chain.peer(), chain.channel.id());
      goes_on = chain.end_get(block);
      continue;
    }
    const Pending pending =
        step == Step::send      ? async_send(chain.channel, chain.peer(), 0, chain.values)
        : step == Step::receive ? async_receive(chain.channel, chain.peer(), 0, chain.values)
                                : async_allreduce(chain.group, chain.values, Reduce::sum);
    goes_on = chain.end_step((co_await pending).ok());
  }
}

template <auto start>
class OnPool final : public Interface {
 public:
  explicit OnPool(unsigned workers) : pool_(workers) {}

  ReadyQueue& queue() override { return pool_; }
  void run(std::vector<Chain>& chains) override {
    for (Chain& chain : chains) start(chain);
    chains.front().ended.wait();
  }

 private:
  ThreadPool pool_;
};

class OnOneTbb final : public Interface {
 public:
  explicit OnOneTbb(unsigned workers) : arena_(static_cast<int>(workers)) {}

  ReadyQueue& queue() override { return queue_; }
  void run(std::vector<Chain>& chains) override {
    for (Chain& chain : chains) in_cpp(chain);
    chains.front().ended.wait();
  }

 private:
  tbb::task_arena arena_;
  onetbb::ArenaQueue queue_{arena_};
};

class OnOpenMp final : public Interface {
 public:
  explicit OnOpenMp(unsigned workers) : threads_(static_cast<int>(workers)) {}

  ReadyQueue& queue() override { return queue_; }
  void run(std::vector<Chain>& chains) override {
    std::jthread ender;
    queue_.run(
        [&](const openmp::Finish& finish) {
          ender = std::jthread([&chains, finish] {
            chains.front().ended.wait();
            finish({});
          });
          for (Chain& chain : chains) in_cpp(chain);
        },
        threads_);
  }

 private:
  int threads_;
  openmp::TeamQueue queue_;
};

}  // namespace

std::unique_ptr<Interface> make_cpp(unsigned workers) {
  return std::make_unique<OnPool<in_cpp>>(workers);
}
std::unique_ptr<Interface> make_c(unsigned workers) {
  return std::make_unique<OnPool<in_c>>(workers);
}
std::unique_ptr<Interface> make_coroutines(unsigned workers) {
  return std::make_unique<OnPool<in_a_coroutine>>(workers);
}
std::unique_ptr<Interface> make_onetbb(unsigned workers) {
  return std::make_unique<OnOneTbb>(workers);
}
std::unique_ptr<Interface> make_openmp(unsigned workers) {
  return std::make_unique<OnOpenMp>(workers);
}

}  // namespace landfall::timing

#include "landfall/adapters/starpu.hpp"

#include "chain.hpp"

namespace landfall::timing {
namespace {

/// Submits a task that calls `work`, once it may write `handle` if that is given.
template <auto work>
void submit(Chain& chain, starpu_data_handle_t handle = nullptr) {
  static starpu_codelet codelet = [] {
    starpu_codelet made{};
    made.cpu_funcs[0] = [](void**, void* chain) { work(*static_cast<Chain*>(chain)); };
    made.nbuffers = STARPU_VARIABLE_NBUFFERS;
    return made;
  }();
  starpu_task* const task = starpu_task_create();
  task->cl = &codelet;
  task->cl_arg = &chain;
  task->nbuffers = handle != nullptr ? 1 : 0;
  task->handles[0] = handle;
  task->modes[0] = STARPU_RW;
  if (starpu_task_submit(task) != 0) throw std::runtime_error("StarPU has no CPU worker");
}

void post_from_a_task(Chain& chain) {
  post_step(chain, [](Chain& chain) { submit<post_from_a_task>(chain); });
}

void between_messages(Chain& chain) {
  if (chain.end_step(true)) chain.begin_step();
}

/// As StarPU's programs do, it submits all transfers and the tasks between them ahead of time.
void submit_messages(std::vector<Chain>& chains) {
  std::vector<starpu_data_handle_t> handles;
  const int steps = chains.front().steps_left;
  bool sends = false;
  for (Chain& chain : chains) {
    sends = chain.begin_step() == Step::send;
    starpu_variable_data_register(&handles.emplace_back(), STARPU_MAIN_RAM,
                                  reinterpret_cast<std::uintptr_t>(chain.values.data()),
                                  chain.size_bytes());
  }
  for (int step = 0; step < steps; ++step, sends = !sends) {
    for (std::size_t i = 0; i < chains.size(); ++i) {
      Chain& chain = chains[i];
      sends ? starpu::send(chain.channel, chain.peer(), 0, handles[i])
            : starpu::receive(chain.channel, chain.peer(), 0, handles[i]);
      submit<between_messages>(chain, handles[i]);
    }
  }
  for (starpu_data_handle_t handle : handles) starpu_data_unregister(handle);
}

class OnStarPu final : public Interface {
 public:
  explicit OnStarPu(unsigned workers) {
    starpu_conf configuration;
    starpu_conf_init(&configuration);
    configuration.ncpus = static_cast<int>(workers);
    if (starpu_init(&configuration) != 0) throw std::runtime_error("StarPU did not start");
    queue_.emplace();
  }
  ~OnStarPu() override {
    queue_.reset();
    starpu_shutdown();
  }

  ReadyQueue& queue() override { return *queue_; }
  void run(std::vector<Chain>& chains) override {
    if (chains.front().feature == Feature::message) {
      submit_messages(chains);
    } else {
      for (Chain& chain : chains) post_from_a_task(chain);
    }
    chains.front().ended.wait();
    starpu_task_wait_for_all();
  }

 private:
  std::optional<starpu::Queue> queue_;
};

}  // namespace

std::unique_ptr<Interface> make_starpu(unsigned workers) {
  return std::make_unique<OnStarPu>(workers);
}

}  // namespace landfall::timing

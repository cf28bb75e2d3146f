#include <stdexcept>

#include "hosts.hpp"
#include "landfall/adapters/starpu.hpp"

namespace landfall::timing {
namespace {

/// Every operation costs a handle, a transfer of it, and a dependent task that runs its callback.
class StarPu {
 public:
  explicit StarPu(int workers) {
    starpu_conf configuration;
    starpu_conf_init(&configuration);
    configuration.ncpus = workers;
    if (starpu_init(&configuration) != 0) throw std::runtime_error("StarPU did not start");
    codelet_.cpu_funcs[0] = run_callback;
    codelet_.nbuffers = 1;
    codelet_.modes[0] = STARPU_RW;
  }

  ~StarPu() {
    starpu_task_wait_for_all();
    pool_.reset();
    starpu_shutdown();
  }

  ReadyQueue& queue() { return *pool_; }

  void send(const Channel& channel, Rank destination, Tag tag, ConstBuffer block,
            std::int32_t priority, Callback callback) {
    transfer(block.bytes(), std::move(callback), [&](starpu_data_handle_t handle, Callback note) {
      starpu::send(channel, destination, tag, handle, std::move(note), priority);
    });
  }
  void receive(const Channel& channel, Rank source, Tag tag, MutableBuffer buffer,
               std::int32_t priority, Callback callback) {
    transfer(buffer.bytes(), std::move(callback), [&](starpu_data_handle_t handle, Callback note) {
      // The benchmark leaves receives pending at its end, and their tasks only report that.
      starpu::receive(channel, source, tag, handle, std::move(note), priority,
                      starpu::AfterFailure::run_tasks);
    });
  }

 private:
  struct Result {
    Callback callback;
    Completion completion{};
  };

  static void run_callback(void** /*buffers*/, void* argument) {
    const std::unique_ptr<Result> result(static_cast<Result*>(argument));
    result->callback(std::move(result->completion));
  }

  template <typename Post>
  void transfer(std::span<const std::byte> bytes, Callback callback, Post post) {
    starpu_data_handle_t handle = nullptr;
    starpu_variable_data_register(&handle, STARPU_MAIN_RAM,
                                  reinterpret_cast<std::uintptr_t>(bytes.data()), bytes.size());
    auto* const result = new Result{std::move(callback)};
    post(handle, [result](Completion done) { result->completion = std::move(done); });

    starpu_task* const task = starpu_task_create();
    task->cl = &codelet_;
    task->cl_arg = result;
    task->handles[0] = handle;
    if (starpu_task_submit(task) != 0) throw std::runtime_error("StarPU has no CPU worker");
    starpu_data_unregister_submit(handle);
  }

  starpu_codelet codelet_{};
  std::optional<starpu::Queue> pool_{std::in_place};
};

}  // namespace

std::unique_ptr<replay::Messenger> join_on_starpu(int workers) {
  return std::make_unique<Hosted<StarPu>>(workers);
}

}  // namespace landfall::timing

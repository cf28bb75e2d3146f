// What each host runtime spends on one operation's tasks by itself, with no node and no network.
#include <oneapi/tbb/task_arena.h>
#include <oneapi/tbb/task_group.h>
#include <starpu.h>

#include <array>
#include <ctime>
#include <iostream>

namespace {

constexpr int operations = 100'000;

template <typename Work>
void report(const char* name, Work work) {
  const std::clock_t start = std::clock();
  work();
  const double cpu_us = 1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  std::cout << name << ": " << cpu_us / operations << " CPU-us an operation\n";
}

void onetbb_tasks() {
  tbb::task_arena(1).execute([] {
    tbb::task_group tasks;
    for (int i = 0; i < operations; ++i) tasks.run_and_wait([&] { tasks.run([] {}); });
  });
}

void openmp_tasks() {
#pragma omp parallel num_threads(1)
  for (int i = 0; i < operations; ++i) {
#pragma omp task
    asm volatile("");  // Or the compiler drops the task.
#pragma omp taskwait
  }
}

void starpu_tasks() {
  starpu_codelet codelet{};
  codelet.cpu_funcs[0] = [](void**, void*) {};
  codelet.nbuffers = 1;
  codelet.modes[0] = STARPU_RW;
  std::array<char, 1000> blocks{};
  std::array<starpu_data_handle_t, 1000> handles{};
  for (std::size_t done = 0; done < operations; done += handles.size()) {
    for (std::size_t i = 0; i < handles.size(); ++i) {
      starpu_variable_data_register(&handles[i], STARPU_MAIN_RAM,
                                    reinterpret_cast<std::uintptr_t>(&blocks[i]), 1);
      starpu_data_acquire_cb(
          handles[i], STARPU_W, [](void*) {}, nullptr);
      starpu_task_insert(&codelet, STARPU_RW, handles[i], 0);
      starpu_data_unregister_submit(handles[i]);
    }
    for (starpu_data_handle_t handle : handles) starpu_data_release(handle);
    starpu_task_wait_for_all();
  }
}

}  // namespace

int main() {
  report("onetbb", onetbb_tasks);
  report("openmp", openmp_tasks);

  starpu_conf configuration;
  starpu_conf_init(&configuration);
  configuration.ncpus = 1;
  if (starpu_init(&configuration) != 0) return 1;
  report("starpu", starpu_tasks);
  starpu_shutdown();
}

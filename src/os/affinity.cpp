#include "os/affinity.hpp"

#include <sched.h>

#include <algorithm>
#include <array>
#include <set>

#include "os/thread.hpp"

// Null in a program without OpenMP.
extern "C" {
[[gnu::weak]] int omp_get_proc_bind();
[[gnu::weak]] int omp_get_num_places();
[[gnu::weak]] int omp_get_place_num_procs(int place);
[[gnu::weak]] void omp_get_place_proc_ids(int place, int* cores);
}

namespace landfall::os {
namespace {

/// The most that Linux can be built for. It refuses a mask that is shorter than its own.
constexpr unsigned most_cores = 8192;
using Mask = std::array<cpu_set_t, most_cores / CPU_SETSIZE>;

}  // namespace

std::vector<unsigned> allowed_cores(pid_t thread) {
  Mask mask{};
  sched_getaffinity(thread, sizeof mask, mask.data());
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < most_cores; ++core) {
    if (CPU_ISSET_S(core, sizeof mask, mask.data())) cores.push_back(core);
  }
  return cores;
}

// libgomp binds the main thread as it is loaded, so the earlier mask cannot be read any more.
std::vector<unsigned> rank_cores() {
  if (omp_get_num_places == nullptr || omp_get_proc_bind() == 0) return allowed_cores();
  std::set<unsigned> cores;
  for (int place = 0; place < omp_get_num_places(); ++place) {
    std::vector<int> of_place(omp_get_place_num_procs(place));
    omp_get_place_proc_ids(place, of_place.data());
    cores.insert(of_place.begin(), of_place.end());
  }
  return cores.empty() ? allowed_cores() : std::vector(cores.begin(), cores.end());
}

bool confine_thread(pid_t thread, std::span<const unsigned> cores) {
  // A mask that has been set stays a limit when the process's cpuset grows.
  if (std::ranges::equal(cores, allowed_cores(thread))) return true;
  Mask mask{};
  for (const unsigned core : cores) CPU_SET_S(core, sizeof mask, mask.data());
  return sched_setaffinity(thread, sizeof mask, mask.data()) == 0;
}

bool can_pin_to(unsigned core) {
  bool is_pinned = false;
  Thread([&] { is_pinned = pin_this_thread(core); }).join();
  return is_pinned;
}

}  // namespace landfall::os

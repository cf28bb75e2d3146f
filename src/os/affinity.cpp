#include "os/affinity.hpp"

#include <sched.h>

#include <array>
#include <future>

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

bool confine_thread(pid_t thread, std::span<const unsigned> cores) {
  Mask mask{};
  for (const unsigned core : cores) CPU_SET_S(core, sizeof mask, mask.data());
  return sched_setaffinity(thread, sizeof mask, mask.data()) == 0;
}

bool can_pin_to(unsigned core) {
  return std::async(std::launch::async, pin_this_thread, core).get();
}

}  // namespace landfall::os

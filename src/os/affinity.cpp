#include "os/affinity.hpp"

#include <sched.h>

#include <future>
#include <thread>

namespace landfall::os {

unsigned usable_cores() {
  cpu_set_t set;
  return sched_getaffinity(0, sizeof set, &set) == 0 ? CPU_COUNT(&set)
                                                     : std::thread::hardware_concurrency();
}

bool pin_this_thread(unsigned core) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(core, &set);
  return sched_setaffinity(0, sizeof set, &set) == 0;
}

bool can_pin_to(unsigned core) {
  return std::async(std::launch::async, pin_this_thread, core).get();
}

}  // namespace landfall::os

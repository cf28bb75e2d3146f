#include "launch/cores.hpp"

#include <fmt/core.h>
#include <sched.h>

#include "launch/system.hpp"

namespace landfall::launch {

Cores allowed_cores() {
  cpu_set_t mask;
  checked(::sched_getaffinity(0, sizeof mask, &mask), "read which cores are allowed");
  Cores cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) cores.push_back(core);
  }
  return cores;
}

std::vector<Cores> deal_cores(const Cores& available, Rank ranks, unsigned each) {
  const std::uint64_t needed = std::uint64_t{ranks} * each;
  if (needed > available.size()) {
    throw std::invalid_argument(
        fmt::format("{} ranks of {} cores need {} cores, but only {} are available here", ranks,
                    each, needed, available.size()));
  }
  std::vector<Cores> dealt;
  for (auto next = available.begin(); dealt.size() < ranks; next += each) {
    dealt.emplace_back(next, next + each);
  }
  return dealt;
}

}  // namespace landfall::launch

#include "launch/process/cores.hpp"

#include <fmt/format.h>

#include <stdexcept>

namespace landfall::launch {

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

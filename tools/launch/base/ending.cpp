#include "launch/base/ending.hpp"

#include <fmt/format.h>
#include <csignal>

namespace landfall::launch {

bool Ending::is_own_failure() const {
  return cause == Cause::exit && exit.code != 128 + SIGKILL && exit.code != 128 + SIGTERM;
}

std::string Ending::describe() const {
  if (cause == Cause::drained) return fmt::format("rank {} has left its host as planned", rank);
  return fmt::format(
      "rank {} {}", rank,
      cause == Cause::retired ? "is out of the job's reach, or was retired" : exit.describe());
}

}  // namespace landfall::launch

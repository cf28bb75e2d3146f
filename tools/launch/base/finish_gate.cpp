#include "launch/base/finish_gate.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "bootstrap/environment.hpp"
#include "launch/base/ranks.hpp"

namespace landfall::launch {

membership::KeeperSettings keeper_settings_for(Ranks& ranks, const Recovery& recovery,
                                               bool is_successor) {
  return {.replacement_time = recovery.replacement_time(is_successor, ranks.are_remote()),
          .is_launchers = true,
          .min_ranks = recovery.min_ranks,
          .may_finish = ranks.finish_gate(),
          .is_successor = is_successor};
}

std::string name_of_pipe(const struct stat& pipe) {
  return fmt::format("{}:{}", pipe.st_dev, pipe.st_ino);
}

bool prints_to_its_launcher() {
  struct stat own {};
  return ::fstat(STDOUT_FILENO, &own) == 0 &&
         bootstrap::launchers_variable(output_variable) == name_of_pipe(own);
}

}  // namespace landfall::launch

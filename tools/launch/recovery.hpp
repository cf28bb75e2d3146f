#pragma once

#include <chrono>
#include <stdexcept>

#include "landfall/types.hpp"

namespace landfall::launch {

/// What a launcher does about ranks that fail. By default they end the job.
struct Recovery {
  unsigned restarts = 0;     ///< How many are started again on their hosts, over the whole job.
  unsigned spare_hosts = 0;  ///< So many of the last hosts get ranks only as replacements.
  Rank min_ranks = 0;        ///< The job goes on while it has this many. 0: all.

  [[nodiscard]] bool replaces() const { return restarts > 0 || spare_hosts > 0; }
  [[nodiscard]] bool is_on() const { return replaces() || min_ranks > 0; }
  void check(Rank size) const {
    if (min_ranks > size) throw std::invalid_argument("--min-ranks is more than the job has");
  }
  /// For how long a view waits for a process that the launcher has started.
  [[nodiscard]] std::chrono::seconds replacement_time() const {
    return std::chrono::seconds(replaces() ? 10 : 0);
  }
};

}  // namespace landfall::launch

#pragma once

#include <span>

#include "tests/sim/launcher/job/site.hpp"

namespace landfall::sim::launcher {

/// One fault or plan in a job that works with all its ranks. It tells the witness what the manual
/// allows, and is over when it returns. It does nothing if the job has no remedy for it.
struct Episode {
  std::string_view name;
  void (*play)(Site&);
};

std::span<const Episode> episodes();

/// Requires a whole step that begins after `fault`, within the 20 s of the promise.
void require_work(const Site& site, Time fault);
/// Tells the witness, and cuts its power.
void lose_host(Site& site, Host& host);
/// The supervisor's, as often as all others.
Host& pick_host(Site& site);

}  // namespace landfall::sim::launcher

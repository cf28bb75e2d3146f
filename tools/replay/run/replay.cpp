#include "replay/run/replay.hpp"

#include <algorithm>
#include <memory>

#include <fmt/format.h>

#include "replay/run/attempt.hpp"

namespace landfall::replay {

Window default_window(unsigned workers, Rank ranks_on_host) {
  constexpr std::uint64_t gib = 1 << 30;
  // Room for each worker to turn one 256 MiB tile into another.
  const std::uint64_t wanted = std::clamp(workers * gib / 2, gib, 4 * gib);
  return {.memory_bytes = std::min(wanted, usable_memory_bytes() / 4 / ranks_on_host)};
}

Report run_part(const Part& part, Messenger& messenger, Scheduler& scheduler,
                const ReplayOptions& options) {
  const auto attempt =
      std::make_unique<Attempt>(messenger, std::span<const Rank>(), scheduler, options);
  try {
    if (part.rank != messenger.rank() || part.totals.machine.ranks != messenger.size()) {
      throw std::invalid_argument(fmt::format("rank {} of {} was given the part of rank {} of {}",
                                              messenger.rank(), messenger.size(), part.rank,
                                              part.totals.machine.ranks));
    }
    attempt->agree_on_graph(part);
    attempt->start(part, {});
    const Report report = attempt->conclude({});
    attempt->write_files();
    return report;
  } catch (const std::exception& error) {
    const Exception first = attempt->fail(error);
    if (options.on_failure) options.on_failure(first.what());
    messenger.abort(first.what());
    scheduler.wait_until_idle();
    throw Exception(first);
  }
}

}  // namespace landfall::replay

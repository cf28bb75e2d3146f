#pragma once

#include <chrono>

#include "landfall/node.hpp"
#include "landfall/view.hpp"

namespace landfall {

struct RecoveryOptions {
  /// How long an outage of the keeper or of the network is waited out.
  std::chrono::milliseconds time_for_keeper = std::chrono::seconds(90);
  /// Hears of each failure that is followed by another try, on the thread of `run_in_views`.
  Function<void(const Error&)> on_setback{};
};

/// The recovery loop. It asks for the next view and calls `work` with it on this thread, until
/// `work` returns. Every process calls it, whether it is an original, a restarted one or a spare.
///
/// `work` reports a failed operation by throwing its `Exception`. It is called again after a code
/// that `calls_for_next_view`, and after `no_keeper`. So it is after `try_again` or `save_skipped`,
/// a second later, and ten times at most unless something is committed in between. Anything else is
/// thrown on, and so is the error of a `next_view` that waiting cannot mend.
LANDFALL_API void run_in_views(const Node& node, Function<void(const View&)> work,
                               RecoveryOptions options = {});

}  // namespace landfall

#pragma once

#include <string>

#include "landfall/snapshot.hpp"

namespace landfall {

/// What a rank is waiting for, as one JSON object: its answer to `landfall status`. Sets of ranks
/// are lists of [first, last] ranges, so the text stays short in a large job.
LANDFALL_API std::string to_json(const Snapshot& snapshot);

/// The node's gauges, and the counters and latency histogram of each peer that it has dealt with,
/// in the Prometheus text format.
LANDFALL_API std::string to_prometheus(const Snapshot& snapshot);
/// The same, summed over the peers: under 100 series, whatever the size of the job.
LANDFALL_API std::string to_prometheus_totals(const Snapshot& snapshot);

}  // namespace landfall

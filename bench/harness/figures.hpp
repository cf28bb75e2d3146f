#pragma once

#include <vector>

#include <nlohmann/json.hpp>

namespace landfall::bench {

/// Named results. Each name ends in its unit.
using Figures = nlohmann::ordered_json;

/// p50, p99, p99.9 and the maximum, by nearest rank. Null without samples.
Figures percentiles(std::vector<double> samples);

/// Rounds every fraction in `figures` to four significant digits.
void round_off(Figures& figures);

}  // namespace landfall::bench

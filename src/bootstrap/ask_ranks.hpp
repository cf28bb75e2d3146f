#pragma once

#include <functional>

#include "landfall/status.hpp"
#include "wire/observation.hpp"

namespace landfall::bootstrap {

using Questions = std::function<wire::Question(Rank)>;

/// As `ask_status`, but each `report` answers the question that was chosen for its rank.
std::vector<RankStatus> ask_ranks(const Options& job, std::chrono::milliseconds timeout,
                                  Questions questions);

}  // namespace landfall::bootstrap

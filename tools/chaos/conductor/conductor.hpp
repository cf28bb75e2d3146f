#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "chaos/workload/workload.hpp"

namespace landfall::chaos {

enum class Repertoire : std::uint8_t {
  everything,
  hiccups,   ///< Only faults that must fail nothing.
  restarts,  ///< Kills and clean closes, which spare rank 0.
  none,
};

/// Runs `load` on local ranks while doing them harm, and leaves the history in `folder`. Returns,
/// in words, each process that crashed or would not end.
std::vector<std::string> conduct(Rank ranks, const Load& load, Repertoire repertoire,
                                 const std::filesystem::path& folder);

}  // namespace landfall::chaos

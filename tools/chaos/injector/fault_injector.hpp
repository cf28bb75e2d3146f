#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "chaos/workload/workload.hpp"

namespace landfall::chaos {

enum class FaultMix : std::uint8_t {
  everything,
  connections,  ///< Faults of single connections and of new calls, and cuts during `readmit`.
  links,        ///< Only dead links that have a detour, and so must fail nothing.
  hiccups,      ///< Only faults that must fail nothing.
  restarts,     ///< Kills and clean closes, which spare rank 0.
  none,
};

/// Runs `load` on local ranks while injecting faults, and leaves the history in `folder`. Returns a
/// description of each process that crashed or did not exit.
std::vector<std::string> run_with_faults(Rank ranks, const Load& load, FaultMix fault_mix,
                                         const std::filesystem::path& folder);

}  // namespace landfall::chaos

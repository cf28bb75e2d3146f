#pragma once

#include <cstdint>
#include <filesystem>

#include "chaos/record/entries.hpp"

namespace landfall::chaos {

/// What the whole job does. Each rank takes an uneven share.
struct Load {
  std::uint64_t seed = 1;
  Micros until_us = 0;  ///< Then no new exchange starts, and ranks close once they are idle.
  std::uint64_t messages_per_second = 20'000;
  std::uint64_t bytes_per_second = 300'000'000;
  std::uint64_t largest_bytes = 1 << 30;  ///< Of one exchange.
};

/// Joins the job that the environment describes, runs this rank's share of `load` and records it
/// in `folder`. SIGTERM makes it close the node at once.
void run_workload(const Load& load, const std::filesystem::path& folder);

}  // namespace landfall::chaos

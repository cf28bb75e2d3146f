#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "chaos/record/entries.hpp"

namespace landfall::chaos {

struct ViewCampaign {
  Rank ranks = 0;
  std::uint64_t seed = 0;
  Micros until_us = 0;
  bool kills_links = false;
  /// Rank 0 and the keeper then live through it all, so that a leak shows in them.
  bool is_soak = false;
};

/// Runs a job that works in views on local ranks, and harms it until `until_us`. Returns a report
/// with its `violations`. The ranks' notes and output are left in `folder`.
nlohmann::ordered_json run_view_campaign(const ViewCampaign& plan,
                                         const std::filesystem::path& folder);

}  // namespace landfall::chaos

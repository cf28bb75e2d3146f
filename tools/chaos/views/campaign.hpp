#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "chaos/record/entries.hpp"

namespace landfall::chaos {

/// Runs a job that works in views on local ranks, and harms it until `until_us`. Returns a report
/// with its `violations`. The ranks' notes and output are left in `folder`.
nlohmann::ordered_json run_view_campaign(Rank ranks, std::uint64_t seed, Micros until_us,
                                         const std::filesystem::path& folder);

}  // namespace landfall::chaos

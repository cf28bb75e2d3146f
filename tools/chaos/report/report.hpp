#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "chaos/checker/checker.hpp"

namespace landfall::chaos {

/// The verdict, with counts that show what the run put to the test.
nlohmann::ordered_json to_json(const History& history, const Verdict& verdict);

/// One row for each twelfth of the run: memory, descriptors and latency of rank 0, which a soak
/// never restarts, and the most memory of any process.
nlohmann::ordered_json trend(const History& history);

/// What `to_json` gives, with its "trend" if it has one, for a person to read.
std::string summary(const nlohmann::ordered_json& report);

/// The count and the earliest accounts of each rule's violations.
nlohmann::ordered_json broken_rules(const Verdict& verdict);

}  // namespace landfall::chaos

#pragma once

#include <string>

#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "launch/process/process.hpp"

namespace landfall::launch {

/// As a rank reads it. Empty if it is not set.
inline std::string variable(const std::string& name) {
  return std::string(bootstrap::trim(current_environment()[name]));
}

/// The user's, or else one that no earlier job had.
inline std::string choose_job_id() {
  const std::string given = variable("LANDFALL_JOB_ID");
  return given.empty() ? bootstrap::make_secret_text().substr(0, 16) : given;
}

}  // namespace landfall::launch

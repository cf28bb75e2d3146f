#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "wire/work.hpp"

namespace landfall::bootstrap {

/// How a rank tells its agent of its tasks. The file has the total since `join`.
struct WorkFile {
  /// An agent sets it to the file's path.
  static constexpr const char* variable = "LANDFALL_WORK_FILE";

  /// How often an agent reads it, and the supervisor judges, for that LANDFALL_SLOW_AFTER.
  static std::chrono::milliseconds period(std::chrono::milliseconds slow_after) {
    return slow_after / 9;
  }
  /// A failure only loses the report.
  static void write(const std::string& path, const wire::Work& total);
  static std::optional<wire::Work> read(const std::string& path);
};

}  // namespace landfall::bootstrap

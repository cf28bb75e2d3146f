#pragma once

#include <string>
#include <string_view>

namespace landfall::checkpoint {

/// What a job computes.
struct Subject {
  std::string text;
  /// Whether the text is the base name of a member's program.
  bool names_a_program = false;

  /// Whether this is the subject of a checkpoint that release 0.4 or 0.5 saved with that text.
  /// Their default was the name of any of the job's programs, which 0.4 did not record.
  [[nodiscard]] bool matches_released(std::string_view saved) const;
  /// Says why a checkpoint that was saved with that text is refused, and what to do.
  [[nodiscard]] std::string explain_mismatch(std::string_view saved) const;
};

}  // namespace landfall::checkpoint

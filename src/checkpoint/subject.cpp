#include "checkpoint/subject.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "bootstrap/text.hpp"

namespace landfall::checkpoint {

bool Subject::matches_released(std::string_view saved) const {
  if (saved.empty()) return names_a_program;
  return saved == text || std::ranges::count(bootstrap::split(saved, '\0'), text) > 0;
}

std::string Subject::explain_mismatch(std::string_view saved) const {
  if (saved.empty()) {
    return fmt::format(
        "a checkpoint that has no subject, and this job is {:?}: use another folder, or if it is "
        "this job's, give the program's base name as the subject",
        text);
  }
  return fmt::format(
      "a checkpoint of {:?}, and this job is {:?}: use another folder, or if it is this job's, "
      "give "
      "its subject",
      saved.substr(0, saved.find('\0')), text);
}

}  // namespace landfall::checkpoint

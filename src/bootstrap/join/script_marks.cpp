#include "bootstrap/join/script_marks.hpp"

#include <fmt/format.h>

namespace landfall::bootstrap::script_marks {

std::string mark(char kind, std::uint32_t checksum) {
  return fmt::format("{}{:0{}x}", kind, checksum >> 4, mark_digits - 1);
}

std::vector<Program> programs_in(const std::vector<std::string>& marks) {
  std::vector<Program> programs;
  std::string size;
  for (const std::string& mark : marks) {
    if (mark.starts_with(of_size)) size = mark;
    if (mark.starts_with(of_run)) programs.push_back({mark, size});
    if (programs.empty()) continue;
    Program& last = programs.back();
    if (mark.starts_with(of_command)) last.command = mark;
    if (mark.starts_with(of_success)) last.has_succeeded = true;
    if (mark.starts_with(of_next)) last.next_command = of_command + mark.substr(1);
  }
  return programs;
}

std::vector<Attempt> attempts_in(const std::vector<std::string>& marks) {
  std::vector<Attempt> attempts;
  for (const std::string& mark : marks) {
    if (mark.starts_with(of_run)) attempts.clear();
    if (mark.starts_with(of_life)) attempts.push_back({mark});
    if (mark.starts_with(of_attempt) && !attempts.empty())
      attempts.back().command = of_command + mark.substr(1);
  }
  return attempts;
}

}  // namespace landfall::bootstrap::script_marks

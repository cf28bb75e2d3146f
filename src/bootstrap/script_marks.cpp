#include "bootstrap/script_marks.hpp"

#include <fmt/format.h>

namespace landfall::bootstrap::script_marks {
namespace {

std::string mark(char kind, std::uint32_t number) {
  return fmt::format("{}{:0{}x}", kind, number, mark_digits - 1);
}

}  // namespace

std::string checksum_mark(char kind, std::uint32_t checksum) { return mark(kind, checksum >> 4); }

std::string code_mark(char kind, int exit_code) {
  return mark(kind, static_cast<std::uint8_t>(exit_code));
}

bool Program::has_succeeded() const { return exit == code_mark(of_exit, 0); }

bool Program::is_over() const { return has_succeeded() || !next_command.empty(); }

bool Program::may_be_over() const { return exit.empty() ? has_closed : exit != script_exit; }

std::vector<Program> programs_in(const std::vector<std::string>& marks) {
  std::vector<Program> programs;
  for (const std::string& mark : marks) {
    if (mark.starts_with(of_run)) programs.push_back({mark});
    if (programs.empty()) continue;
    Program& last = programs.back();
    if (mark.starts_with(of_command)) last.command = mark;
    if (mark.starts_with(of_close)) last.has_closed = true;
    if (mark.starts_with(of_exit)) last.exit = mark;
    if (mark.starts_with(of_next)) last.next_command = of_command + mark.substr(1);
    // Any later one is that of a restart which did not get to join.
    if (mark.starts_with(of_script) && last.script_exit.empty())
      last.script_exit = of_exit + mark.substr(1);
  }
  return programs;
}

}  // namespace landfall::bootstrap::script_marks

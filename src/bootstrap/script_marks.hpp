#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

// What a launcher restarts may be a script, which runs several programs in turn. Each rank leaves a
// trail of marks, from which its restarts learn how far it had come.
namespace landfall::bootstrap::script_marks {

/// A mark has this length. It is one of these letters, and a number in hexadecimal digits.
inline constexpr std::size_t mark_digits = 8;
inline constexpr char of_run = 'r';  ///< A program has joined this run, and has the next command.
inline constexpr char of_command = 'c';
inline constexpr char of_close = 'l';   ///< It has closed its node.
inline constexpr char of_exit = 'e';    ///< It exits with this code. `_exit` leaves no such mark.
inline constexpr char of_next = 'n';    ///< The script has come to the `join` of this next command.
inline constexpr char of_script = 'x';  ///< The launcher has seen the script fail with this code.

std::string checksum_mark(char kind, std::uint32_t checksum);
std::string code_mark(char kind, int exit_code);

/// A program of a rank's script that has been through `join`. Each text is a mark, or empty.
struct Program {
  std::string run;
  std::string command{};
  std::string next_command{};
  std::string exit{};
  std::string script_exit{};  ///< In the form of `exit`.
  bool has_closed = false;

  [[nodiscard]] bool has_succeeded() const;
  /// It has succeeded, or its script has gone on all the same.
  [[nodiscard]] bool is_over() const;
  /// It ended in order, and nothing shows that this was what its script failed of.
  [[nodiscard]] bool may_be_over() const;
};

std::vector<Program> programs_in(const std::vector<std::string>& marks);

}  // namespace landfall::bootstrap::script_marks

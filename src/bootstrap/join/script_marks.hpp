#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

// What a launcher restarts may be a script, which runs several programs in turn. Each rank leaves a
// trail of marks, from which its restarts learn how far it had come.
namespace landfall::bootstrap::script_marks {

/// A mark has this length. It is one of these letters, and a checksum in hexadecimal digits.
inline constexpr std::size_t mark_digits = 8;
inline constexpr char of_life =
    'l';  ///< A process is in `join` with this life. Its command follows.
inline constexpr char of_attempt = 'a';
inline constexpr char of_size = 'z';  ///< That of the job whose run follows.
inline constexpr char of_run = 'r';   ///< A program has joined this run. Its command follows.
inline constexpr char of_command = 'c';
inline constexpr char of_success = 's';  ///< The program exits with 0.
inline constexpr char of_next = 'n';  ///< The script has come to the `join` of this next command.

std::string mark(char kind, std::uint32_t checksum);

/// A program of a rank's script that has been through `join`. Each text is a mark, or empty.
struct Program {
  std::string run;
  std::string size{};
  std::string command{};
  std::string next_command{};
  bool has_succeeded = false;

  /// It has succeeded, or its script has gone on all the same.
  [[nodiscard]] bool is_over() const { return has_succeeded || !next_command.empty(); }
};

/// A `join` that was not seen to return. A run may have begun with its life all the same.
struct Attempt {
  std::string life;
  std::string command{};
};

std::vector<Program> programs_in(const std::vector<std::string>& marks);
/// Those since the last program.
std::vector<Attempt> attempts_in(const std::vector<std::string>& marks);

}  // namespace landfall::bootstrap::script_marks

#pragma once

#include <sys/types.h>

#include <cstdint>

#include "bootstrap/notes.hpp"

// The file in memory that a rank inherits from its launcher. Each rank has a slot in it: first its
// notes, and then the marks of its output. See docs/internals/output.md.
namespace landfall::bootstrap {

inline constexpr const char* name_of_the_board = "landfall-notes";

enum class Mark : std::uint8_t {
  cleared,  ///< In the first slot. See `note_a_cleared_environment`.

  // For a `finish` whose output the job's keeper cannot follow.
  gate,    ///< The inode of the rank's standard output, if the launcher answers.
  asked,   ///< How often the rank has asked.
  passed,  ///< How many of those have had a yes.

  // For saves. Only an agent keeps these, for each stream and in bytes since the process began.
  pipe,    ///< Its inode.
  taken,   ///< So much has left the pipe, or is about to.
  safe,    ///< The host's loss cannot take so much away unnoticed.
  wanted,  ///< A save waits for so much.
};

struct BoardSlot {
  static constexpr std::size_t streams = 2;
  static constexpr std::size_t marks = static_cast<std::size_t>(Mark::wanted) + 1;
  static constexpr std::size_t bytes = most_note_bytes + streams * marks * sizeof(std::uint64_t);

  int file = -1;  ///< With -1, all marks stay 0.
  ino_t inode = 0;
  off_t offset = 0;

  /// This rank's, from `notes_board_variable`.
  static BoardSlot inherited();
  /// The descriptor may have been closed, and its number used again.
  [[nodiscard]] bool is_open() const;
  /// Itself, if it is open and a write would stay within this process's limit on files.
  [[nodiscard]] BoardSlot if_usable() const;

  [[nodiscard]] std::uint64_t get(Mark mark, std::size_t stream = 0) const;
  void set(Mark mark, std::uint64_t value, std::size_t stream = 0) const;
};

/// For a tool that runs a job of its own if it is given no size. If it has inherited a board but
/// not the variables, a wrapper has cleared those, and the launcher should know.
void note_a_cleared_environment();

}  // namespace landfall::bootstrap

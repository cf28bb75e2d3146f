#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>

#include "bootstrap/notes.hpp"

// The file in memory that a rank inherits from its launcher. Each rank has a slot in it: first its
// notes, and then the marks of its two streams of output. See docs/internals/output.md.
namespace landfall::bootstrap {

/// How far a stream has come, in bytes since the process began. Only an agent keeps them.
struct OutputMarks {
  std::uint64_t pipe = 0;    ///< Its inode.
  std::uint64_t taken = 0;   ///< So much has left the pipe, or is about to.
  std::uint64_t safe = 0;    ///< The host's loss cannot take so much away unnoticed.
  std::uint64_t wanted = 0;  ///< A save waits for so much. Only the rank writes this.

  bool operator==(const OutputMarks&) const = default;
};

struct BoardSlot {
  static constexpr std::size_t streams = 2;
  static constexpr std::size_t bytes = most_note_bytes + streams * sizeof(OutputMarks);

  int file = -1;  ///< With -1, all marks stay 0.
  ino_t inode = 0;
  off_t offset = 0;

  /// This rank's, from `notes_board_variable`.
  static BoardSlot inherited();
  /// The descriptor may have been closed, and its number used again.
  [[nodiscard]] bool is_open() const;
  /// Whether it is open, and a write would stay within this process's limit on files.
  [[nodiscard]] bool is_usable() const;

  [[nodiscard]] OutputMarks marks_of(std::size_t stream) const;
  /// All but `wanted`.
  void set_marks(std::size_t stream, const OutputMarks& marks) const;
  void set_wanted(std::size_t stream, std::uint64_t wanted) const;
};

}  // namespace landfall::bootstrap

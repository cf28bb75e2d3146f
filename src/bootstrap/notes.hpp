#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>
#include <tuple>
#include <vector>

#include "landfall/options.hpp"

// What a rank tells its launcher beyond its exit status. It stays on the rank's own host, so it
// needs neither the job's log nor the network. A note that cannot be written is lost.
namespace landfall::bootstrap {

/// A launcher sets it to "DESCRIPTOR:INODE:OFFSET" of a file in memory that the rank inherits. No
/// cleaner, full disk or private TMPDIR touches that.
inline constexpr const char* notes_board_variable = "LANDFALL_NOTES_BOARD";
/// And this to the path of a file, for a program whose wrapper has closed that descriptor. If it is
/// empty, the program leaves no notes at all.
inline constexpr const char* notes_variable = "LANDFALL_NOTES";

/// Each program of a rank's script has a record. It may take over the last, if that has succeeded.
inline constexpr std::size_t note_record_bytes = 64;
inline constexpr std::size_t most_note_bytes = 64 * note_record_bytes;

/// A record has one digit in base 32, the sum of these, and then the process's life in hexadecimal.
/// Its next lines have the process id, the `peer_timeout` in milliseconds, the next digit of the
/// sum, `Notes::status`, a mark of when the process began, and when it joined.
enum class Note : std::uint16_t {
  joined = 1,
  lost_a_peer = 2,  ///< An operation has failed because of another rank.
  aborted = 4,
  succeeded = 8,        ///< It is exiting with 0. That hides `lost_a_peer`, and `aborted` hides it.
  keeps_a_folder = 16,  ///< A new run could resume from its checkpoints.
  heeds_notices = 32,   ///< It uses checkpoints, or has asked for a notice. So it can be drained.
  has_held_sigterm = 64,     ///< The program has not had it. See bootstrap/held_signal.hpp.
  keeps_copies = 128,        ///< Of a checkpoint, in its memory.
  left_sigterm_alone = 256,  ///< It is exiting, and has no handler of its own for that.
  uses_views = 512,
  saw_a_lone_tool = 1024,  ///< Only the launcher adds this, from `Mark::cleared`.
};

struct Notes {
  /// A program that had joined, and did not exit with 0.
  struct Failure {
    std::uint64_t life = 0;
    std::int64_t status = 0;  ///< 0 if it never called `exit`.
    std::uint64_t uses_views = 0;

    bool operator==(const Failure&) const = default;
  };

  unsigned sum = 0;
  std::uint64_t life = 0;
  int process = 0;
  std::chrono::milliseconds peer_timeout{};
  int status = 0;  ///< If it is exiting with one other than 0.
  /// The programs that the rank's script has gone on after.
  std::vector<Failure> earlier{};

  /// Of the last program. Records that are all zeros are left out.
  static Notes parse(std::string_view text);
  [[nodiscard]] bool has(Note note) const { return (sum & static_cast<unsigned>(note)) != 0; }
  /// For a process that has ended.
  [[nodiscard]] bool has_failed() const { return has(Note::joined) && !has(Note::succeeded); }

  /// What still matters once the process has ended.
  static auto fields(auto& m) { return std::tie(m.sum, m.status, m.earlier); }
};

/// It does nothing in a tool that the rank runs as a job of its own.
void begin_notes(std::uint64_t life, const Options& options);
[[nodiscard]] bool leaves_notes();
/// The process is exiting with this status, which is not 0.
void note_failure(int status);
void leave_note(Note note);

}  // namespace landfall::bootstrap

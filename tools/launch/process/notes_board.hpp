#pragma once

#include <filesystem>
#include <map>

#include "bootstrap/board.hpp"
#include "landfall/types.hpp"
#include "os/descriptor.hpp"

namespace landfall::launch {

/// What a parent knows of its ranks' notes. See bootstrap/notes.hpp.
class NotesBoard {
 public:
  NotesBoard();

  /// For ranks to inherit. -1 if none could be had.
  [[nodiscard]] int descriptor() const { return board_.get(); }
  [[nodiscard]] bootstrap::BoardSlot slot_of(Rank rank) const;
  /// For the rank's next process. Returns its `notes_board_variable`.
  std::string clear(Rank rank);
  /// A cleaner that takes the file takes nothing that has been read.
  bootstrap::Notes read(Rank rank, const std::filesystem::path& file);

 private:
  os::Descriptor board_;
  std::map<Rank, std::string> from_files_;
};

}  // namespace landfall::launch

#include "launch/process/notes_board.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "os/own_files.hpp"

namespace landfall::launch {
namespace {

using bootstrap::BoardSlot;
using bootstrap::most_note_bytes;

off_t offset_of(Rank rank) { return static_cast<off_t>(rank * BoardSlot::bytes); }

}  // namespace

NotesBoard::NotesBoard() : board_(::memfd_create(bootstrap::name_of_the_board, MFD_CLOEXEC)) {}

BoardSlot NotesBoard::slot_of(Rank rank) const {
  struct stat status {};
  ::fstat(board_.get(), &status);
  return BoardSlot{board_.get(), status.st_ino, offset_of(rank)}.if_usable();
}

std::string NotesBoard::clear(Rank rank) {
  from_files_.erase(rank);
  const auto [file, inode, offset] = slot_of(rank);
  if (::fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, BoardSlot::bytes) != 0)
    return {};
  return fmt::format("{}:{}:{}", file, inode, offset);
}

bootstrap::Notes NotesBoard::read(Rank rank, const std::filesystem::path& file) {
  std::string records(most_note_bytes, '\0');
  std::ignore = ::pread(board_.get(), records.data(), records.size(), offset_of(rank));
  std::string& known = from_files_[rank];
  const std::string text = os::read_own_file(file);
  known.resize(std::max(known.size(), text.size()));
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at] != '\0') known[at] = text[at];
  }
  bootstrap::Notes notes = bootstrap::Notes::parse(records + known);
  if (BoardSlot{board_.get()}.get(bootstrap::Mark::cleared) != 0)
    notes.sum |= static_cast<unsigned>(bootstrap::Note::saw_a_lone_tool);
  return notes;
}

}  // namespace landfall::launch

#include "bootstrap/board.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "bootstrap/environment.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {
namespace {

off_t place_of(const BoardSlot& slot, Mark mark, std::size_t stream) {
  const std::size_t index = stream * BoardSlot::marks + static_cast<std::size_t>(mark);
  return slot.offset + static_cast<off_t>(most_note_bytes + index * sizeof(std::uint64_t));
}

}  // namespace

BoardSlot BoardSlot::inherited() {
  const std::string text = launchers_variable(notes_board_variable);
  const std::vector<std::string_view> words = split(text, ':');
  if (words.size() != 3) return {};
  const BoardSlot slot{parse_number<int>(words[0]).value_or(-1),
                       parse_number<ino_t>(words[1]).value_or(0),
                       parse_number<off_t>(words[2]).value_or(0)};
  return slot.if_usable();
}

bool BoardSlot::is_open() const {
  struct stat status {};
  return file >= 0 && ::fstat(file, &status) == 0 && S_ISREG(status.st_mode) &&
         status.st_nlink == 0 && status.st_ino == inode;
}

BoardSlot BoardSlot::if_usable() const {
  rlimit size{};
  return is_open() && ::getrlimit(RLIMIT_FSIZE, &size) == 0 && offset + bytes <= size.rlim_cur
             ? *this
             : BoardSlot{};
}

/// A read may overlap a write, so two in a row must agree.
std::uint64_t BoardSlot::get(Mark mark, std::size_t stream) const {
  for (std::uint64_t last = 0, value = 0; file >= 0; last = value) {
    std::ignore = ::pread(file, &value, sizeof value, place_of(*this, mark, stream));
    if (value == last) return value;
  }
  return 0;
}

void BoardSlot::set(Mark mark, std::uint64_t value, std::size_t stream) const {
  if (file >= 0) std::ignore = ::pwrite(file, &value, sizeof value, place_of(*this, mark, stream));
}

void note_a_cleared_environment() {
  namespace fs = std::filesystem;
  if (!launchers_variable(notes_board_variable).empty()) return;
  if (!launchers_variable("LANDFALL_SIZE").empty()) return;
  std::error_code unknown;
  for (const fs::path& link : fs::directory_iterator("/proc/self/fd", unknown)) {
    const int file = parse_number<int>(link.filename().string()).value_or(-1);
    struct stat status {};
    if (fs::read_symlink(link, unknown) == fmt::format("/memfd:{} (deleted)", name_of_the_board) &&
        ::fstat(file, &status) == 0)
      BoardSlot{file, status.st_ino}.if_usable().set(Mark::cleared, 1);
  }
}

}  // namespace landfall::bootstrap

#include "bootstrap/board.hpp"

#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstddef>

#include "bootstrap/environment.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {
namespace {

constexpr off_t place_of_wanted = offsetof(OutputMarks, wanted);

off_t place_of(const BoardSlot& slot, std::size_t stream) {
  return slot.offset + static_cast<off_t>(most_note_bytes + stream * sizeof(OutputMarks));
}

}  // namespace

BoardSlot BoardSlot::inherited() {
  const std::string text = launchers_variable(notes_board_variable);
  const std::vector<std::string_view> words = split(text, ':');
  if (words.size() != 3) return {};
  const BoardSlot slot{parse_number<int>(words[0]).value_or(-1),
                       parse_number<ino_t>(words[1]).value_or(0),
                       parse_number<off_t>(words[2]).value_or(0)};
  return slot.is_usable() ? slot : BoardSlot{};
}

bool BoardSlot::is_open() const {
  struct stat status {};
  return file >= 0 && ::fstat(file, &status) == 0 && S_ISREG(status.st_mode) &&
         status.st_nlink == 0 && status.st_ino == inode;
}

bool BoardSlot::is_usable() const {
  rlimit size{};
  ::getrlimit(RLIMIT_FSIZE, &size);
  return is_open() && offset + bytes <= size.rlim_cur;
}

/// A read may overlap a write, so two must agree.
OutputMarks BoardSlot::marks_of(std::size_t stream) const {
  const auto read = [&] {
    OutputMarks marks;
    std::ignore = ::pread(file, &marks, sizeof marks, place_of(*this, stream));
    return marks;
  };
  if (!is_open()) return {};
  OutputMarks marks = read();
  for (OutputMarks again = read(); again != marks; again = read()) marks = again;
  return marks;
}

void BoardSlot::set_marks(std::size_t stream, const OutputMarks& marks) const {
  if (file >= 0) std::ignore = ::pwrite(file, &marks, place_of_wanted, place_of(*this, stream));
}

void BoardSlot::set_wanted(std::size_t stream, std::uint64_t wanted) const {
  if (!is_usable()) return;
  std::ignore = ::pwrite(file, &wanted, sizeof wanted, place_of(*this, stream) + place_of_wanted);
}

}  // namespace landfall::bootstrap

#include "bootstrap/notes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <tuple>

#include "bootstrap/board.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/text.hpp"
#include "os/own_files.hpp"

namespace landfall::bootstrap {
namespace {

constexpr int digit_base = 32;
constexpr std::int64_t longest_timeout_ms = 9'999'999'999;
constexpr std::int64_t most_start_marks = 9'999'999;

// A note may be left while memory is short or the process exits, so nothing here allocates or has
// a destructor.
std::atomic<const char*> path = nullptr;
std::atomic<int> board = -1;
std::atomic<ino_t> board_inode = 0;
std::atomic<off_t> own_offset = -1;
std::atomic<std::uint64_t> own_life = 0;
std::atomic<unsigned> own_sum = 0;
std::atomic<int> own_status = 0;
std::atomic<pid_t> own_process = 0;
std::atomic<std::int64_t> own_start = 0;
std::atomic<std::int64_t> joined_at_ms = 0;
std::atomic<std::int64_t> own_timeout_ms = 0;

unsigned without_the_hidden(unsigned sum) {
  const Notes notes{sum};
  if (notes.has(Note::aborted)) return sum & ~static_cast<unsigned>(Note::succeeded);
  return notes.has(Note::succeeded) ? sum & ~static_cast<unsigned>(Note::lost_a_peer) : sum;
}

char one_digit(unsigned number) {
  char digit = 0;
  std::to_chars(&digit, &digit + 1, number % digit_base, digit_base);
  return digit;
}

/// `opened` gets the descriptor if it is not the board's.
int open_notes(os::Descriptor& opened) {
  if (board >= 0) return BoardSlot{board, board_inode}.is_open() ? board.load() : -1;
  return (opened = os::open_own_file(path, O_RDWR | O_CREAT)).get();
}

void write_to(int file) {
  // Another thread's write may be overtaken, so each goes on until it has written the latest.
  for (std::pair written(~0U, 0); written != std::pair(own_sum.load(), own_status.load());) {
    written = {own_sum, own_status};
    std::array<char, note_record_bytes> text{};
    fmt::format_to_n(
        text.data(), text.size(), "{}{:016x}\n{:<7}\n{:<10}\n{}\n{:<3}\n{:<7}\n{:<12}\n",
        one_digit(without_the_hidden(written.first)), own_life.load(), own_process.load(),
        own_timeout_ms.load(), one_digit(written.first / digit_base), written.second,
        own_start.load(), joined_at_ms.load());
    std::ignore = ::pwrite(file, text.data(), text.size(), own_offset);
  }
}

void write_notes() {
  // A forked child does not speak for the rank.
  if (!leaves_notes()) return;
  os::Descriptor opened;
  if (const int file = open_notes(opened); file >= 0) write_to(file);
}

/// In containers, one program after the other may have the same process id. 0 without /proc.
std::int64_t mark_of_own_start() {
  std::string line;
  std::getline(std::ifstream("/proc/self/stat"), line);
  const std::string after_the_name = line.substr(line.rfind(')') + 1);
  const std::vector<std::string_view> fields = split(trim(after_the_name), ' ');
  constexpr std::size_t start_time = 19;
  if (fields.size() <= start_time) return 0;
  return parse_number<std::int64_t>(fields[start_time]).value_or(0) % most_start_marks + 1;
}

struct Record {
  Notes notes{};
  std::int64_t start = 0;
  std::int64_t joined_at_ms = 0;
};

Record parse_record(std::string_view text) {
  Record record;
  Notes& notes = record.notes;
  if (text.empty() || text.front() == '\0') return record;
  std::from_chars(text.begin(), text.begin() + 1, notes.sum, digit_base);
  const std::vector<std::string_view> lines = split(text.substr(1), '\n');
  const auto number_in = [&](std::size_t line) {
    return line < lines.size() ? parse_number<std::int64_t>(trim(lines[line])).value_or(0) : 0;
  };
  if (!lines.empty()) std::from_chars(lines[0].begin(), lines[0].end(), notes.life, 16);
  notes.process = static_cast<int>(number_in(1));
  notes.peer_timeout = std::chrono::milliseconds(number_in(2));
  unsigned next_digit = 0;
  if (lines.size() > 3) std::from_chars(lines[3].begin(), lines[3].end(), next_digit, digit_base);
  notes.sum += next_digit * digit_base;
  notes.status = static_cast<int>(number_in(4));
  record.start = number_in(5);
  record.joined_at_ms = number_in(6);
  return record;
}

/// Which of the records is to be this process's. Empty for a tool of a program that is running.
std::optional<std::size_t> choose_record(std::string_view records, bool is_alone) {
  const std::size_t count =
      (records.find_last_not_of('\0') + note_record_bytes) / note_record_bytes;
  if (count == 0) return 0;
  const auto [last, start, joined] = parse_record(records.substr((count - 1) * note_record_bytes));
  const bool has_own_id = last.process == own_process;
  // An earlier image of this process has not failed, since it has come to this one.
  if (!last.has_failed() || (has_own_id && start == own_start && start != 0)) return count - 1;
  if (is_alone && !has_own_id && ::kill(last.process, 0) == 0) return std::nullopt;
  if (count < most_note_bytes / note_record_bytes) return count;
  // With no room left, a crash is the last thing to forget.
  for (std::size_t index = count; index-- > 0;) {
    const Notes each = parse_record(records.substr(index * note_record_bytes)).notes;
    if (!each.has_failed() || each.status != 0) return index;
  }
  return count - 1;
}

void take_a_record(bool is_alone) {
  own_offset = -1;
  path = std::getenv(notes_variable);  // NOLINT(concurrency-mt-unsafe): we never set one
  if (path == nullptr || *path == '\0') return;
  own_start = mark_of_own_start();
  const auto [inherited, inode, first] = BoardSlot::inherited();
  board = inherited;
  board_inode = inode;
  os::Descriptor opened;
  const int file = open_notes(opened);
  struct flock lock {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = first, .l_len = most_note_bytes, .l_pid = 0
  };
  TEMP_FAILURE_RETRY(::fcntl(file, F_SETLKW, &lock));
  std::string records(most_note_bytes, '\0');
  std::ignore = ::pread(file, records.data(), records.size(), first);
  if (const std::optional<std::size_t> index = choose_record(records, is_alone)) {
    own_offset = first + static_cast<off_t>(*index * note_record_bytes);
    write_to(file);
  }
  lock.l_type = F_UNLCK;
  ::fcntl(file, F_SETLK, &lock);
}

}  // namespace

Notes Notes::parse(std::string_view text) {
  std::vector<Record> records;
  for (std::size_t at = 0; at < text.size(); at += note_record_bytes) {
    Record record = parse_record(text.substr(at, note_record_bytes));
    if (record.notes.sum != 0) records.push_back(std::move(record));
  }
  // Some of a script's programs may have used the board, and others the file.
  std::ranges::stable_sort(records, {}, &Record::joined_at_ms);
  Notes notes;
  for (auto& [next, start, joined] : records) {
    next.earlier = std::move(notes.earlier);
    if (notes.has_failed())
      next.earlier.push_back({notes.life, notes.status, notes.has(Note::uses_views)});
    notes = std::move(next);
  }
  return notes;
}

void begin_notes(std::uint64_t life, const Options& options) {
  const bool is_alone = options.size == 1;
  const bool is_elsewhere = options.job_dir.empty() && options.hosts_file.empty();
  if (is_alone && (is_elsewhere || !launchers_variable(meeting_variable).empty())) return;
  const bool is_new = own_process.exchange(::getpid()) != ::getpid();
  own_life = life;
  joined_at_ms = Clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  own_timeout_ms = std::min<std::int64_t>(options.peer_timeout.count(), longest_timeout_ms);
  own_sum = static_cast<unsigned>(Note::joined);
  is_new ? take_a_record(is_alone) : write_notes();
}

bool leaves_notes() { return own_offset >= 0 && own_process == ::getpid(); }

void note_failure(int status) {
  own_status = status;
  write_notes();
}

void leave_note(Note note) {
  const auto bit = static_cast<unsigned>(note);
  if ((own_sum & bit) == 0 && (own_sum.fetch_or(bit) & bit) == 0) write_notes();
}

}  // namespace landfall::bootstrap

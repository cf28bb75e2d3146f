#include "bootstrap/notes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <tuple>

#include "bootstrap/environment.hpp"
#include "bootstrap/text.hpp"
#include "os/own_files.hpp"

namespace landfall::bootstrap {
namespace {

constexpr int digit_base = 32;
/// Of the five lines about the present program. They are overwritten, which a full disk allows.
constexpr std::size_t own_bytes = 56;
constexpr std::size_t most_bytes = 64 << 10;

// A note may be left while memory is short or the process exits, so nothing here allocates or has
// a destructor.
std::atomic<const char*> path = nullptr;
std::atomic<std::uint64_t> own_life = 0;
std::atomic<unsigned> own_sum = 0;
std::atomic<int> own_status = 0;
std::atomic<pid_t> own_process = 0;
std::atomic<std::int64_t> own_timeout_ms = 0;

unsigned without_the_hidden(unsigned sum) {
  const Notes notes{sum};
  if (notes.has(Note::aborted)) return sum & ~static_cast<unsigned>(Note::succeeded);
  return notes.has(Note::succeeded) ? sum & ~static_cast<unsigned>(Note::lost_a_peer) : sum;
}

char one_digit(unsigned sum) {
  char digit = 0;
  std::to_chars(&digit, &digit + 1, without_the_hidden(sum) % digit_base, digit_base);
  return digit;
}

os::Descriptor open_notes() {
  // A forked child does not speak for the rank.
  if (path == nullptr || own_process != ::getpid()) return {};
  return os::open_own_file(path, O_RDWR | O_CREAT);
}

void write_notes() {
  const os::Descriptor file = open_notes();
  if (!file) return;
  // Another thread's write may be overtaken, so each goes on until it has written the latest.
  for (std::pair written(~0U, 0); written != std::pair(own_sum.load(), own_status.load());) {
    written = {own_sum, own_status};
    std::array<char, own_bytes> text{};
    fmt::format_to_n(text.data(), text.size(), "{}{:016x}\n{:<10}\n{:<20}\n{}\n{:<3}\n",
                     one_digit(written.first), own_life.load(), own_process.load(),
                     own_timeout_ms.load(), written.first / digit_base, written.second);
    std::ignore = ::pwrite(file.get(), text.data(), text.size(), 0);
  }
}

/// Keeps the failure of the script's last program. False if that program is still running.
bool succeed_last_program() {
  const os::Descriptor file = open_notes();
  std::string text(most_bytes, '\0');
  text.resize(std::max<ssize_t>(::read(file.get(), text.data(), text.size()), 0));
  const Notes last = Notes::parse(text);
  if (!last.has_failed()) return true;
  // In containers, one program after the other may have the same process id.
  if (last.process != ::getpid() && ::kill(last.process, 0) == 0) return false;
  const std::string line = fmt::format("{:016x} {}\n", last.life, last.status);
  const auto end = static_cast<off_t>(std::max(text.size(), own_bytes));
  if (text.size() + line.size() <= most_bytes)
    std::ignore = ::pwrite(file.get(), line.data(), line.size(), end);
  return true;
}

}  // namespace

Notes Notes::parse(std::string_view text) {
  Notes notes;
  if (text.empty()) return notes;
  std::from_chars(text.begin(), text.begin() + 1, notes.sum, digit_base);
  const std::vector<std::string_view> lines = split(text.substr(1), '\n');
  std::from_chars(lines[0].begin(), lines[0].end(), notes.life, 16);
  if (lines.size() < 3) return notes;
  notes.process = parse_number<int>(trim(lines[1])).value_or(0);
  notes.peer_timeout =
      std::chrono::milliseconds(parse_number<std::int64_t>(trim(lines[2])).value_or(0));
  if (lines.size() > 3) notes.sum += parse_number<unsigned>(lines[3]).value_or(0) * digit_base;
  if (lines.size() > 4) notes.status = parse_number<int>(trim(lines[4])).value_or(0);
  for (std::size_t index = 5; index < lines.size(); ++index) {
    const std::vector<std::string_view> words = split(lines[index], ' ');
    if (words.size() != 2) continue;
    Failure& failure = notes.earlier.emplace_back();
    std::from_chars(words[0].begin(), words[0].end(), failure.life, 16);
    failure.status = parse_number<int>(words[1]).value_or(0);
  }
  return notes;
}

void begin_notes(std::uint64_t life, const Options& options) {
  const bool is_alone = options.size == 1;
  const bool is_elsewhere = options.job_dir.empty() && options.hosts_file.empty();
  if (is_alone && (is_elsewhere || !launchers_variable(meeting_variable).empty())) return;
  const bool is_new = own_process.exchange(::getpid()) != ::getpid();
  if (is_new) {
    path = std::getenv(notes_variable);  // NOLINT(concurrency-mt-unsafe): we never set one
    if (!succeed_last_program() && is_alone) path = nullptr;
  }
  own_life = life;
  own_timeout_ms = options.peer_timeout.count();
  own_sum = 0;
  leave_note(Note::joined);
}

void note_failure(int status) {
  own_status = status;
  write_notes();
}

void leave_note(Note note) {
  const auto bit = static_cast<unsigned>(note);
  if ((own_sum & bit) == 0 && (own_sum.fetch_or(bit) & bit) == 0) write_notes();
}

}  // namespace landfall::bootstrap

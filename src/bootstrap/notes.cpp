#include "bootstrap/notes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <charconv>
#include <cstdlib>
#include <tuple>

#include "bootstrap/text.hpp"
#include "os/descriptor.hpp"

namespace landfall::bootstrap {
namespace {

constexpr int digit_base = 32;

// A note may be left while memory is short or the process exits, so nothing here allocates or has
// a destructor.
std::atomic<const char*> path = nullptr;
std::atomic<std::uint64_t> own_life = 0;
std::atomic<unsigned> own_sum = 0;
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

void write_notes() {
  if (path == nullptr) return;
  const os::Descriptor file(::open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return;
  // Another thread's write may be overtaken, so each goes on until it has written the latest sum.
  for (unsigned written = ~0U; written != own_sum;) {
    written = own_sum;
    std::array<char, 64> text{};
    const auto filled = fmt::format_to_n(
        text.data(), text.size(), "{}{:016x}\n{:<10}\n{:<20}\n{}\n", one_digit(written),
        own_life.load(), own_process.load(), own_timeout_ms.load(), written / digit_base);
    std::ignore = ::pwrite(file.get(), text.data(), filled.size, 0);
  }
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
  return notes;
}

void begin_notes(std::uint64_t life, std::chrono::milliseconds peer_timeout, bool is_alone) {
  if (is_alone) return;  // It may be a tool that a rank runs, which does not speak for that rank.
  path = std::getenv(notes_variable);  // NOLINT(concurrency-mt-unsafe): we never set one
  own_life = life;
  own_process = ::getpid();
  own_timeout_ms = peer_timeout.count();
  own_sum = 0;
  leave_note(Note::joined);
}

void leave_note(Note note) {
  const auto bit = static_cast<unsigned>(note);
  if ((own_sum & bit) == 0 && (own_sum.fetch_or(bit) & bit) == 0) write_notes();
}

}  // namespace landfall::bootstrap

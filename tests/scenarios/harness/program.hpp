// What the scenarios' programs share: settings, clocks, and the log that process.py reads.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <landfall/landfall.hpp>
#include <string>
#include <string_view>
#include <thread>
#include <utility>

namespace landfall::scenario {

using u8 = std::uint8_t;
using u16 = std::uint16_t;
using u32 = std::uint32_t;
using u64 = std::uint64_t;
using i64 = std::int64_t;

inline constexpr u64 kib = 1024;
inline constexpr u64 mib = kib * kib;

/// Times that are integers count nanoseconds of the monotonic clock, which all processes share.
inline constexpr i64 millisecond = 1'000'000;
inline constexpr i64 second = 1000 * millisecond;

inline i64 nanoseconds_of(Clock::time_point time) { return time.time_since_epoch().count(); }
inline i64 now_ns() { return nanoseconds_of(Clock::now()); }
inline double seconds_of(Clock::time_point time) { return nanoseconds_of(time) / 1e9; }
inline double now() { return seconds_of(Clock::now()); }

inline void sleep_for(double seconds) {
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
}

inline std::string text_setting(const char* variable, const char* otherwise = "") {
  const char* const value = std::getenv(variable);
  return value != nullptr ? value : otherwise;
}

inline double setting(const char* variable, double otherwise) {
  const char* const value = std::getenv(variable);
  return value != nullptr ? std::stod(value) : otherwise;
}

/// Writes one line of the log, in one piece, so that threads do not mix and a kill loses nothing.
template <class... Values>
void log_at(double time, fmt::format_string<Values...> format, Values&&... values) {
  const std::string line =
      fmt::format("{:.6f} {}\n", time, fmt::format(format, std::forward<Values>(values)...));
  if (::write(STDOUT_FILENO, line.data(), line.size()) < 0) ::_exit(9);
}

template <class... Values>
void log_line(fmt::format_string<Values...> format, Values&&... values) {
  log_at(now(), format, std::forward<Values>(values)...);
}

/// Ends the process over a fault of the scenario itself, which says nothing about the library.
[[noreturn]] inline void give_up(std::string_view why) {
  log_line("HARNESS: {}", why);
  ::_exit(2);
}

/// For a program that judges its own figures. self_judging.py reads these lines.
template <class... Values>
void report(bool holds, fmt::format_string<Values...> format, Values&&... values) {
  log_line("{} {}", holds ? "ok" : "BAD", fmt::format(format, std::forward<Values>(values)...));
}

inline void shell(const std::string& command) {
  if (std::system(command.c_str()) != 0) give_up(command);
}

/// The node lives as long as the process. The log says how `join` ended.
inline Node* join_or_exit(ReadyQueue& queue,
                          const Options& options = Options::from_environment()) try {
  Node* const node = new Node(Node::join(options, queue));
  log_line("joined {}", node->generation());
  return node;
} catch (const Exception& error) {
  log_line("join-failed {}", error.what());
  ::_exit(3);
}

inline std::string_view word_for(PeerEvent::Kind kind) {
  constexpr std::array words{"lost", "left", "ready", "readmitted", "replaced"};
  return words.at(static_cast<std::size_t>(kind));
}

/// Maps a file at this size. What is written there outlives SIGKILL, and the harness sees it live.
inline void* map_shared_file(const char* path, u64 size) {
  const int file = ::open(path, O_RDWR);
  if (file < 0 || ::ftruncate(file, size) != 0) give_up(fmt::format("cannot open {}", path));
  void* const place = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (place == MAP_FAILED) give_up(fmt::format("cannot map {}", path));
  ::close(file);
  return place;
}

}  // namespace landfall::scenario

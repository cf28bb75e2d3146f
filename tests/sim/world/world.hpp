#pragma once

#include <fmt/format.h>

#include <queue>
#include <string>
#include <vector>

#include "tests/sim/world/random.hpp"

namespace landfall::sim {

/// How the machines behave when nothing is wrong with them.
struct Physics {
  Duration latency = 20us;
  Duration jitter = 0us;
  Duration wake_up = 30us;  ///< The longest that a thread usually takes.
  std::uint64_t bytes_per_second = 1'000'000'000;
  std::size_t socket_bytes = 1 << 20;
  /// The rest of a buffer seems to be paged out, so a head ends there and a pull must follow.
  std::size_t resident_bytes = 256 << 10;
  // One time in so many, or never for 0.
  unsigned short_io_odds = 0;
  unsigned mover_stall_odds = 0;
  unsigned writer_stall_odds = 0;
  unsigned leader_stall_odds = 0;
  unsigned reader_stall_odds = 0;  ///< Of the urgent lane.
  bool has_two_networks = false;
  bool has_shards = false;  ///< Each process then draws how many.
};

/// Virtual time, and the one source of chance.
class World {
 public:
  static constexpr Time dawn{1h};

  /// Lines of the trace are added to `trace`, if there is one.
  World(std::uint64_t seed, std::string* trace, Physics machines = {})
      : random(seed), physics(machines), trace_(trace) {}

  [[nodiscard]] Time now() const { return now_; }
  void at(Time time, Function<void()> action);
  void after(Duration delay, Function<void()> action) { at(now_ + delay, std::move(action)); }
  void spend(Duration duration) { now_ += duration; }

  /// An action may call this too: the world goes on while its thread stands still.
  void run_for(Duration duration);
  /// How many threads are standing still in that way.
  [[nodiscard]] unsigned stalled_threads() const { return depth_ - 1; }
  /// Something spins: far more has happened than any schedule needs.
  [[nodiscard]] bool is_exhausted() const { return scheduled_ > max_events; }
  [[nodiscard]] std::uint64_t events() const { return scheduled_; }

  [[nodiscard]] bool is_traced() const { return trace_ != nullptr; }
  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) {
    if (is_traced()) add_line(fmt::format(format, std::forward<Args>(args)...));
  }

  Random random;
  Physics physics;
  std::uint64_t max_events = 4'000'000;

 private:
  struct Event {
    Time time;
    std::uint32_t number;
    std::uint32_t slot;

    bool operator<(const Event& other) const {
      return std::tie(time, number) > std::tie(other.time, other.number);
    }
  };

  void add_line(std::string_view line);

  Time now_ = dawn;
  std::priority_queue<Event> events_;
  std::vector<Function<void()>> actions_;
  std::vector<std::uint32_t> free_slots_;
  std::uint32_t scheduled_ = 0;
  unsigned depth_ = 0;
  std::string* trace_;
};

inline double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline double seconds(Time time) { return seconds(time - World::dawn); }

}  // namespace landfall::sim

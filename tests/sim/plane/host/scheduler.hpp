#pragma once

#include <fmt/format.h>
#include <pthread.h>
#include <semaphore.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tests/sim/world/random.hpp"

namespace landfall::sim::plane {

class File;
struct Host;
struct Thread;

struct Process {
  Host& host;
  std::string name;
  std::map<std::string, std::string> environment{};
  pid_t id = 0;  ///< Only where a launcher is simulated.
  std::map<int, std::shared_ptr<File>> files{};
  std::vector<Thread*> pollers{};  ///< Its threads that wait for a file.
  std::vector<Thread*> stopped{};  ///< Those that would run, but for a pause.
  bool is_paused = false;
  Time resumed_at{};
  std::optional<int> status{};  ///< Once it has ended.
  /// While it counts down, each write to a socket takes one off. See `Scheduler::await_writes`.
  unsigned writes_left = 0;
  /// It runs just before one of its threads gets the turn from another.
  std::function<void()> on_turn{};
  /// It runs in the process, when that calls `exit`.
  std::function<void(int)> at_exit{};
  /// It runs once the process has ended in any way, and must not wait.
  std::function<void()> after_end{};
};

struct Thread {
  Process* process = nullptr;  ///< Null for the thread that plays the schedule.
  std::size_t number = 0;
  std::function<void()> body{};
  pthread_t handle{};
  sem_t turn{};
  /// Counts its waits, so that a timer or a wake-up that is left from an earlier one does nothing.
  std::uint64_t waits = 0;
  const std::function<bool()>* is_ready = nullptr;
  bool is_waking = false;
  bool has_returned = false;
};

/// Virtual time, and real threads that take strict turns in it. One runs until it waits, and then
/// does the events that are due until one of them names the next thread. So a seed replays exactly.
///
/// The threads of a process that has ended wait for ever, so a schedule needs a process of its own.
class Scheduler {
 public:
  static constexpr Time dawn{1h};

  /// The calling thread plays the schedule.
  Scheduler(std::uint64_t seed, bool is_traced);
  Scheduler(const Scheduler&) = delete;
  ~Scheduler();

  static Scheduler& instance();
  /// The simulated process that is calling. Null on any other thread.
  static Process* caller();

  [[nodiscard]] Time now() const { return now_; }
  /// It takes a moment, so that a loop which only looks at the clock ends.
  Time read_clock() { return now_ += 100ns; }
  void at(Time time, std::function<void()> action);

  // Waiting, for the thread whose turn it is.

  void sleep_for(Duration duration);
  /// Until `wake(address)`. False if the deadline came first.
  bool wait_on(const void* address, Time deadline = never);
  void wake(const void* address);
  /// Until `is_ready`, which is asked again after each `note_change` of the caller's process.
  void await_files(const std::function<bool()>& is_ready, Time deadline);
  void note_change(Process& process);
  /// Returns in the middle of the process's work, just after that many more writes to its sockets.
  void await_writes(Process& process, unsigned count, Duration limit);
  /// Others may run before the caller goes on.
  void note_write();

  pthread_t start_thread(Process& process, std::function<void()> body);
  void join_thread(pthread_t handle);
  void detach_thread(pthread_t handle);
  void set_paused(Process& process, bool is_paused);
  /// Closes its files. It does not return to a thread of that process.
  void end(Process& process, int status);

  [[nodiscard]] std::uint64_t turns() const { return turns_; }
  /// Of the time of each write to a socket. Two runs of a seed must agree on it.
  [[nodiscard]] std::uint64_t digest() const { return digest_; }

  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) {
    if (is_traced_) print_line(fmt::format(format, std::forward<Args>(args)...));
  }

  /// For the schedule. It is apart, so that a seed keeps its faults when the library changes.
  Random choices;
  Random random;  ///< For the hosts and the programs.
  Duration longest_wake_up = 50us;

 private:
  struct Event {
    Time time;
    std::uint64_t number;
    std::function<void()> action;

    bool operator<(const Event& other) const {
      return std::tie(time, number) > std::tie(other.time, other.number);
    }
  };

  static void* run_thread(void* argument);
  void resume_at(Thread& thread, Time time);
  void resume_soon(Thread& thread);
  void wait_until(Time deadline);
  void pass_turn(Thread& self);
  void print_line(std::string_view line) const;

  Time now_ = dawn;
  Time turn_began_ = dawn;
  bool is_traced_;
  std::vector<Event> events_;  ///< A heap.
  std::uint64_t scheduled_ = 0;
  std::uint64_t turns_ = 0;
  std::uint64_t digest_ = 0;
  std::deque<Thread> threads_;
  std::map<pthread_t, Thread*> by_handle_;
  std::vector<Thread*> detached_;
  std::multimap<const void*, Thread*> waiters_;
  Thread* next_ = nullptr;
};

inline double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace landfall::sim::plane

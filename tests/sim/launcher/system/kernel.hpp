#pragma once

#include <csignal>
#include <set>

#include "tests/sim/plane/host/network.hpp"

namespace landfall::sim::launcher {

using plane::Host;
using plane::Scheduler;
using plane::seconds;

inline Scheduler& world() { return Scheduler::instance(); }

/// A simulated process, with a parent, signals and static variables of its own.
struct Task {
  enum class Role : std::uint8_t { agent, supervisor, rank, guardian, command };

  plane::Process process;
  Role role;
  Task* parent = nullptr;
  /// Its parent's guardian would kill it, once the parent has gone.
  bool is_guarded = false;
  int fatal_signal = 0;
  std::map<int, struct sigaction> handlers{};
  std::vector<std::uint64_t> statics{};

  [[nodiscard]] bool is_running() const { return !process.status; }
};

/// The processes of all hosts. There is one for each schedule.
class Kernel {
 public:
  using Words = std::vector<std::string>;

  Kernel();
  Kernel(const Kernel&) = delete;

  static Kernel& instance();
  /// That of the calling thread.
  static Task& caller();
  /// Null if no process ever had this id.
  Task* find(pid_t id);
  std::deque<Task>& tasks() { return tasks_; }

  /// Give it its streams before the caller next waits, since it may run from then on.
  Task& start(Host& host, Words command, std::map<std::string, std::string> environment);
  void signal(Task& task, int number);
  void set_paused(Task& task, bool is_paused);

  /// The `main` of every rank.
  std::function<int()> program;
  std::function<void(const Task&)> after_end;
  /// No folder can be made in the TMPDIR of these.
  std::set<const Host*> full_disks;

 private:
  int run(const Task& task, Words command) const;
  void handle_end(Task& task);
  void give_statics_to(Task& task);

  std::deque<Task> tasks_;
  std::vector<std::uint64_t> first_statics_;
  Task* has_the_statics_ = nullptr;
};

/// The command `landfall`, with those of its commands that start and change a job.
int run_landfall(Kernel::Words words);

}  // namespace landfall::sim::launcher

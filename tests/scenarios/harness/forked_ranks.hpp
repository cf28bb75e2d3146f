// For small cases that are written wholly in C++. The first process forks each rank and injects the
// faults. They keep in step through shared memory, and any of them may give the verdict.
#pragma once

#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <functional>
#include <future>
#include <map>
#include <memory>

#include "harness/program.hpp"

namespace landfall::scenario {

struct Board {
  std::array<std::atomic<unsigned>, 16> arrivals;  ///< At each step.
  std::atomic<unsigned> ranks_content;
  std::atomic<bool> is_judged;
};

inline Board& board = *static_cast<Board*>(
    ::mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
/// The case is to leave its trigger out.
inline const bool is_control = setting("CONTROL", 0) != 0;

inline bool until(const std::function<bool()>& condition, double seconds) {
  for (const double deadline = now() + seconds; !condition(); sleep_for(200e-6)) {
    if (now() > deadline) return false;
  }
  return true;
}

inline void reach(int step) { ++board.arrivals.at(step); }

inline void await_step(int step, unsigned arrivals = 1) {
  if (until([=] { return board.arrivals.at(step) >= arrivals; }, 40)) return;
  give_up(fmt::format("step {} was not reached", step));
}

template <class... Values>
void judge(bool holds, fmt::format_string<Values...> format, Values&&... values) {
  report(holds, format, std::forward<Values>(values)...);
  board.is_judged = true;
}

/// The case holds once this many ranks have said so, and fails as soon as one objects.
inline void judge_together(unsigned ranks, bool holds, std::string_view text) {
  if (!holds || ++board.ranks_content == ranks) judge(holds, "{}", text);
}

/// The completion of one request.
class Outcome {
 public:
  Callback callback() {
    return [promise = promise_](Completion done) { promise->set_value(std::move(done)); };
  }

  bool wait(double seconds = 12) const {
    return future_.wait_for(std::chrono::duration<double>(seconds)) == std::future_status::ready;
  }
  bool is(ErrorCode code, double seconds = 12) const {
    return wait(seconds) && future_.get().error.code == code;
  }
  bool is_ok() const { return is(ErrorCode::ok); }

  /// It does not wait.
  [[nodiscard]] std::string text() const {
    if (!wait(0)) return "pending";
    const Error& error = future_.get().error;
    return error ? fmt::format("{} ({})", name_of(error.code), error.message) : "ok";
  }

 private:
  std::shared_ptr<std::promise<Completion>> promise_ = std::make_shared<std::promise<Completion>>();
  std::shared_future<Completion> future_ = promise_->get_future();
};

struct RankSetup {
  unsigned workers = 2;
  std::function<void(Options&)> adjust{};
};

/// Forks a process that plays `body` and then stays. A rank's second process is a replacement.
inline pid_t start(Rank rank, const std::function<void(const Node&)>& body,
                   const RankSetup& setup = {}) {
  static std::map<Rank, int> starts;
  const bool is_restart = starts[rank]++ > 0;
  if (const pid_t child = ::fork()) return child;
  Options options = Options::from_environment();
  options.rank = rank;
  options.restarted = is_restart;
  if (setup.adjust) setup.adjust(options);
  ThreadPool pool(setup.workers);
  body(*join_or_exit(pool, options));
  for (;;) ::pause();
}

inline void stay_idle(const Node& /*node*/) {}

inline void readmit_on_ready(const Node& node) {
  node.on_peer_event([&node](const PeerEvent& event) {
    if (event.kind == PeerEvent::Kind::ready) node.readmit(event.peer);
  });
}

inline void crash(pid_t process) {
  ::kill(process, SIGKILL);
  ::waitpid(process, nullptr, 0);
}

/// The whole of a `main` whose argument names one of these cases.
inline void play_case(const std::string& name, const std::map<std::string, void (*)()>& cases) {
  cases.at(name)();
  if (!until([] { return board.is_judged.load(); }, 100)) give_up("there is no verdict");
}

#define NAMED_CASE(function) \
  { #function, function }

}  // namespace landfall::scenario

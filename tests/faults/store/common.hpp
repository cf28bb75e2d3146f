// What the programs of this folder share.
#pragma once
#include <signal.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdarg>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <landfall/landfall.hpp>
#include <map>
#include <mutex>
#include <numeric>
#include <thread>
#include <vector>

using namespace landfall;
using Bytes = std::vector<char>;
inline const bool control = getenv("CONTROL") && *getenv("CONTROL") == '1';
inline char** arguments;
inline long argument(int index) { return atol(arguments[index + 1]); }

inline double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}
inline void pause_for(double seconds) {
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
}
inline bool within(double seconds, auto is_done) {
  for (const double end = now() + seconds; !is_done(); pause_for(0.0005))
    if (now() > end) return false;
  return true;
}
[[gnu::format(printf, 2, 3)]] inline void judge(bool holds, const char* format, ...) {
  char text[1000];
  va_list values;
  va_start(values, format), vsnprintf(text, sizeof text, format, values), va_end(values);
  printf("%s %s\n", holds ? "HOLDS" : "BUG", text), fflush(stdout);
}
[[noreturn]] inline void quit(const std::string& why) {
  printf("ERROR %s\n", why.c_str()), fflush(stdout), _exit(3);
}
inline void must(const Completion& done) {
  if (!done.ok()) quit(done.error.message);
}
#define TRY(call)                              \
  block_on([&](auto then_) {                   \
    Callback then_callback = std::move(then_); \
    call;                                      \
  })
#define AWAIT(call) must(TRY(call))
#define THEN std::move(then_callback)
inline void meet(Node& node) { AWAIT(node.barrier(THEN)); }
inline double resident_mib(const char* field = "VmRSS:") {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word;)
    if (double kib; word == field && status >> kib) return kib / 1024;
  quit("no /proc");
}
inline Pinned get(Store& store, Rank owner, BlockKey key) {
  Pinned result;
  AWAIT(store.get(owner, key, [&, then = THEN](Completion done, Pinned block) mutable {
    result = std::move(block), then(done);
  }));
  return result;
}
inline StoreSnapshot inspect(Store& store) {
  return block_on<StoreSnapshot>([&](auto then) { store.inspect(std::move(then)); });
}
inline View next_view(Node& node) {
  const auto [error, view] =
      block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
  if (error) quit(error.message);
  return view;
}
/// Counts completions, and keeps the first error.
struct Tally {
  void add(const Completion& done) {
    if (done.ok()) return void(++good);
    const std::scoped_lock lock(mutex);
    if (first.empty() || (first_is_effect && done.error.code != ErrorCode::revoked))
      first = done.error.message, first_is_effect = done.error.code == ErrorCode::revoked;
    ++bad;
  }
  long ended() const { return good + bad; }
  std::string error() {
    const std::scoped_lock lock(mutex);
    return first;
  }
  std::atomic<long> good = 0, bad = 0;
  std::mutex mutex;
  std::string first;
  bool first_is_effect = false;
};
/// Runs the case that the first argument names.
inline int run_case(char** argv, std::map<std::string, void (*)(Node&)> cases) {
  arguments = argv;
  ThreadPool pool(1);
  Node node = Node::join(Options::from_environment(), pool);
  cases.at(argv[1])(node);
  fflush(stdout), _exit(0);
}

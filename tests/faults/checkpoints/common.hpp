// What this folder's programs share. Their arguments are a mode, and then NAME=VALUE.
#pragma once
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <landfall/landfall.hpp>
#include <latch>
#include <map>
#include <string>
#include <thread>

using namespace landfall;
using namespace std::chrono_literals;
using std::to_string;
using std::this_thread::sleep_for;

inline std::map<std::string, std::string> arguments;
inline Rank self;

inline std::string text(const char* name) {
  return arguments.contains(name) ? arguments.at(name) : "";
}
inline long number(const char* name, long otherwise = 0) {
  return text(name).empty() ? otherwise : std::stol(text(name));
}
inline bool exists(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

inline void say(const std::string& words) {
  const std::string line = "rank " + to_string(self) + ": " + words + '\n';
  if (write(1, line.data(), line.size()) < 0) _exit(2);
}

inline void barrier(Collectives& all) {
  block_on_success([&](auto then) { all.barrier(std::move(then)); });
}

// Unlike `run_in_views`, it waits nothing out, so that a script sees each error.
inline void in_views(const Node& node, const auto& work) {
  for (;;) {
    const auto [error, view] =
        block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
    if (error) throw Exception(error.code, error.message);
    say("view " + to_string(view.number()) + " has " + to_string(view.members().size()) +
        " members");
    try {
      return work(view);
    } catch (const Exception& failure) {
      if (!calls_for_next_view(failure.code())) throw;
    }
  }
}

inline int run(char** words, const std::map<std::string, void (*)(const Node&)>& modes) try {
  for (char** word = words + 2; *word != nullptr; ++word) {
    const std::string both = *word;
    arguments[both.substr(0, both.find('='))] = both.substr(both.find('=') + 1);
  }
  ThreadPool pool;
  const Node node = Node::join(Options::from_environment(), pool);
  self = node.rank();
  say("has pid " + to_string(getpid()));
  modes.at(words[1])(node);
  return 0;
} catch (const std::exception& failure) {
  say(std::string("failed: ") + failure.what());
  sleep_for(number("tidy_ms") * 1ms);  // The node is closed by now.
  return 1;
}

#pragma once

#include <condition_variable>
#include <cstdio>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>

namespace landfall::launch {

/// Writes `text` so that no relayed line lands inside it.
void print_whole(std::FILE* destination, std::string_view text);
/// Whether all that has been printed there has been taken, and is on the disk if that is a file.
bool is_all_written(std::FILE* destination);

/// Prints on a thread of its own, since a job must be handled even while nobody reads its output.
class Printer {
 public:
  explicit Printer(std::FILE* destination);
  /// Waits until all has been printed.
  ~Printer();

  /// `then` runs on that thread, after the text has been written.
  void print(std::string text, std::function<void()> then = {});
  /// Waits until what it has been given so far has been printed.
  void drain();
  /// One of the command's own messages.
  void say(const std::string& message) { print("landfall: " + message + '\n'); }

 private:
  void run(std::FILE* destination);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::pair<std::string, std::function<void()>>> queue_;
  bool is_closed_ = false;
  std::thread thread_;
};

}  // namespace landfall::launch

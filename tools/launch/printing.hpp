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

/// A longer line is broken, so that a rank that never ends one cannot fill our memory.
inline constexpr std::size_t longest_line_bytes = 1 << 20;

/// Writes `text` so that no relayed line lands inside it.
void print_whole(std::FILE* destination, std::string_view text);
/// Whether all that has been printed there has been taken, and is on the disk if that is a file.
bool is_all_written(std::FILE* destination);

/// Makes whole lines of one stream of a rank, each after its label.
class Lines {
 public:
  struct Batch {
    std::string text;
    bool wants_receipt = false;  ///< See launch/receipt.hpp.
  };

  explicit Lines(std::string label) : label_(std::move(label)) {}

  /// No bytes end the stream, and with it an unfinished line.
  Batch add(std::string_view bytes);

 private:
  void finish_line(Batch& batch);

  std::string label_;
  std::string unfinished_;
};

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

#pragma once

#include <condition_variable>
#include <cstdint>
#include <cstdio>
#include <deque>
#include <filesystem>
#include <functional>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>

namespace landfall::launch {

/// Writes `text` so that no relayed line lands inside it.
void print_whole(std::FILE* destination, std::string_view text);

/// It succeeds for a pipe or a terminal, which cannot be synced.
bool sync_file(int fd);
bool sync_names_in(const std::filesystem::path& folder);

// The next five are for `stdout` and `stderr`.

/// From now on the stream counts as written only while `path` leads to its file, and that has all
/// that was printed. Others find the output by that name.
void tie_to_file(std::FILE* stream, const std::filesystem::path& path);

struct Synced {
  bool is_written = false;
  bool is_cut = false;     ///< The file that it is tied to has lost bytes.
  std::uint64_t size = 0;  ///< Of a file that is whole, and has its name.
};
/// Waits until all that has been printed is on the disk, if the stream leads to one.
Synced sync_stream(std::FILE* stream);
/// Reserves room in its file for what filters may still hold. False if the disk is full.
bool has_room_for_more(std::FILE* stream);
/// Syncs both streams.
bool is_all_written();
/// Whether a write or a sync of either has ever failed. It waits for no disk.
bool has_failed_to_write();

/// Prints on a thread of its own, since a job must be handled even while nobody reads its output.
class Printer {
 public:
  explicit Printer(std::FILE* destination);
  /// Waits until all has been printed.
  ~Printer();

  /// `then` runs on that thread, after the text has been written.
  void print(std::string text, std::function<void()> then = {});
  /// The same, but `then` also waits for a sync, which texts that come together share.
  void print_and_sync(std::string text, std::function<void()> then);
  /// Waits until what it has been given so far has been printed.
  void drain();
  /// One of the command's own messages.
  void say(const std::string& message) { print("landfall: " + message + '\n'); }

 private:
  struct Item {
    std::string text;
    std::function<void()> then;
    bool wants_a_sync = false;
  };

  void add(Item item);
  void run(std::FILE* destination);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Item> queue_;
  bool is_closed_ = false;
  std::thread thread_;
};

}  // namespace landfall::launch

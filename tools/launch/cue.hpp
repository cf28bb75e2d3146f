#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace landfall::launch {

/// A line in a rank's output that is meant for the launcher, since ssh has no other way back.
/// It is a fixed text and a mark of eight characters.
class Cue {
 public:
  /// A line that has this text is the echo of the launcher's own input, and may hold the secret.
  static constexpr std::string_view unprintable = "landfall-do-not-print";

  /// With an empty text there is no such line.
  explicit Cue(std::string text) : text_(std::move(text)) {}

  /// Watches what `read` takes from the pipe into `bytes`, and returns its result.
  ssize_t watch(std::span<const char> bytes, const std::function<ssize_t()>& read);
  /// Of all cues so far, also those that are still in the pipe, whose reader may be waiting for
  /// room to print.
  [[nodiscard]] std::vector<std::string> marks(const std::filesystem::path& pipe);
  /// Pulses come all the time, so only the last is kept, and it is not among the marks. Empty if
  /// none has been read since `forget_pulse`.
  [[nodiscard]] std::string last_pulse();
  void forget_pulse();
  /// The launcher's own pulse. It is a cue too, so that a terminal's echo of it is not printed.
  [[nodiscard]] std::string own_pulse() const;
  /// The mark of a cue that a host sends back on both of its rank's streams.
  static std::string echo_mark(std::size_t number);
  [[nodiscard]] std::string line_with(const std::string& mark) const { return text_ + mark + '\n'; }
  /// Takes it off the end of a line, which it may have interrupted. False if it is not there.
  bool strip(std::string& line) const;
  [[nodiscard]] bool is_echo(const std::string& line) const {
    return !text_.empty() && line.find(unprintable) != std::string::npos;
  }

 private:
  /// Moves the marks from `bytes` to `marks`, and leaves only what may be the start of a cue.
  void take_marks(std::string& bytes, std::vector<std::string>& marks, std::string& pulse) const;

  const std::string text_;
  std::mutex mutex_;
  std::string last_read_;  // It may be the start of the cue.
  std::vector<std::string> marks_;
  std::string last_pulse_;
};

}  // namespace landfall::launch

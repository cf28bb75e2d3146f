#pragma once

#include <string>
#include <string_view>

namespace landfall::launch {

/// A longer line is broken, so that a rank that never ends one cannot fill our memory.
inline constexpr std::size_t longest_line_bytes = 1 << 20;

/// Makes whole lines of one stream of a rank, each after its label.
class Lines {
 public:
  explicit Lines(std::string label) : label_(std::move(label)) {}

  /// Returns the lines that these finish. No bytes end the stream, and with it an unfinished line.
  std::string add(std::string_view bytes);
  /// A message with the unfinished line, or nothing. That may be a result, which has to be on the
  /// disk before the checkpoint goes. To print it among the lines would break it in two.
  [[nodiscard]] std::string quote_unfinished() const;

 private:
  void finish_line(std::string& text);

  std::string label_;
  std::string unfinished_;
};

}  // namespace landfall::launch

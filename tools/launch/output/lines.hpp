#pragma once

#include <string>
#include <string_view>

namespace landfall::launch {

/// A longer line is broken, so that a rank that never ends one cannot fill our memory.
inline constexpr std::size_t longest_line_bytes = 1 << 20;

/// Makes whole lines of one stream of a rank, each after its label.
class Lines {
 public:
  struct Batch {
    std::string text;
    bool wants_receipt = false;  ///< See launch/output/receipt.hpp.
  };

  explicit Lines(std::string label) : label_(std::move(label)) {}

  /// No bytes end the stream, and with it an unfinished line.
  Batch add(std::string_view bytes);

 private:
  void finish_line(Batch& batch);

  std::string label_;
  std::string unfinished_;
};

}  // namespace landfall::launch

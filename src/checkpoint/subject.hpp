#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace landfall::checkpoint {

/// What a job computes.
struct Subject {
  std::string text;
  /// The text is then that of `Programs`.
  bool is_default = false;

  /// Whether this job may take a checkpoint that was saved with that text.
  [[nodiscard]] bool matches(std::string_view saved) const;
};

/// What a message shows of a subject's text.
std::string_view title_of(std::string_view text);

/// The base names of the programs that a job's members run, in a form that they can reduce.
class Programs {
 public:
  Programs() = default;
  explicit Programs(std::string_view text, bool is_agreed = false);

  /// The lowest rank's name comes first, but an order that was once agreed outlives that rank.
  static Programs merge(const Programs& lower, const Programs& higher);
  /// A zero byte stands between two names.
  [[nodiscard]] std::string text() const { return {text_.data(), size_}; }

 private:
  std::array<char, 2045> text_{};
  bool is_agreed_ = false;
  std::uint16_t size_ = 0;
};

}  // namespace landfall::checkpoint

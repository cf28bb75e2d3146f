#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::bootstrap {

/// The whole of `text` as a decimal number that fits `T`.
template <typename T>
std::optional<T> parse_number(std::string_view text) {
  T value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  return value;
}

struct NumberRange {
  std::uint32_t first;
  std::uint32_t last;
};

/// "7" or "7-9", not falling.
std::optional<NumberRange> parse_range(std::string_view text);

/// `absl::StrSplit` for `std::string_view`, which Debian's Abseil treats as a different type from
/// its own. Empty pieces are kept.
std::vector<std::string_view> split(std::string_view text, char separator);
/// Abseil strips only its own set of white space.
std::string_view trim(std::string_view text, std::string_view unwanted = " \t\r\n");

/// Shortened, with control characters escaped: safe to show in a message.
std::string quote(std::string_view text);

/// "rank 3" or "ranks 1, 4-7", from ranks in rising order.
std::string name_ranks(std::span<const Rank> ranks);

/// Up to 16 MiB. `role` names the file in errors.
std::string read_file(const std::string& path, std::string_view role);

}  // namespace landfall::bootstrap

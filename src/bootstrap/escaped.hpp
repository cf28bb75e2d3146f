#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <string>
#include <string_view>

namespace landfall::bootstrap {

/// In quotes, with escapes for whatever does not print. fmt 8 does this only for a range's items.
inline std::string escaped(std::string_view text) {
  const std::string list = fmt::format("{}", std::array{text});
  return list.substr(1, list.size() - 2);
}

}  // namespace landfall::bootstrap

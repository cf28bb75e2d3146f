#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

#include "landfall/error.hpp"

namespace landfall::bootstrap {

/// Throws `invalid_argument`: the user has to change an option or a file.
template <typename... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> format, Args&&... args) {
  throw Exception(ErrorCode::invalid_argument, fmt::format(format, std::forward<Args>(args)...));
}

/// Throws `join_failed`: the options are valid, but the machine or the other ranks do not match
/// them.
template <typename... Args>
[[noreturn]] void give_up(fmt::format_string<Args...> format, Args&&... args) {
  throw Exception(ErrorCode::join_failed, fmt::format(format, std::forward<Args>(args)...));
}

inline std::string errno_text(int number = errno) {
  return std::generic_category().message(number);
}

}  // namespace landfall::bootstrap

#pragma once

#include <fmt/format.h>

#include <utility>

#include "landfall/error.hpp"

namespace landfall::checkpoint {

template <typename... Args>
[[noreturn]] void fail(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  throw Exception(code, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace landfall::checkpoint

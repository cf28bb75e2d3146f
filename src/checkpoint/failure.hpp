#pragma once

#include <fmt/format.h>

#include <new>
#include <utility>

#include "landfall/error.hpp"

namespace landfall::checkpoint {

template <typename... Args>
[[noreturn]] void fail(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  throw Exception(code, fmt::format(format, std::forward<Args>(args)...));
}

inline void throw_if(const Error& error) {
  if (error) throw Exception(error.code, error.message);
}

/// What `work` throws, if anything.
Error error_of(auto&& work) {
  try {
    work();
    return {};
  } catch (const Exception& failure) {
    return {failure.code(), failure.what()};
  } catch (const std::bad_alloc&) {
    return {ErrorCode::no_room, "out of memory for a checkpoint"};
  } catch (const std::exception& failure) {
    return {ErrorCode::no_room, failure.what()};
  }
}

}  // namespace landfall::checkpoint

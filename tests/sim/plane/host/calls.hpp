// The seam between the library and its host is the C library. The linker sends each call that is
// named in a HOST_CALL to this folder, and CMakeLists.txt collects those names.

#pragma once

#include <cerrno>
#include <ctime>

#include "tests/sim/plane/host/scheduler.hpp"

/// The body that follows is what a simulated process gets. Other callers get the real call.
#define HOST_CALL(name, Result, parameters, arguments)                                            \
  extern "C" Result __real_##name parameters;                                                     \
  static Result simulated_##name parameters;                                                      \
  extern "C" Result __wrap_##name parameters {                                                    \
    return Scheduler::caller() != nullptr ? simulated_##name arguments : __real_##name arguments; \
  }                                                                                               \
  static Result simulated_##name parameters

// A simulated call often has no use for an argument.
#pragma GCC diagnostic ignored "-Wunused-parameter"

namespace landfall::sim::plane {

/// The result of a call that ends with this errno value, or succeeds for 0.
inline int result_of(int error) {
  if (error != 0) errno = error;
  return error != 0 ? -1 : 0;
}

inline Duration duration_of(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace landfall::sim::plane

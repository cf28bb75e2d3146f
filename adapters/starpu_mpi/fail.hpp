#pragma once

#include <fmt/format.h>

#include <cstdlib>

namespace landfall::starpu_mpi {

/// StarPU cannot fail a task, so any error ends this rank. Its launcher then ends the others.
template <typename... Arguments>
[[noreturn]] void fail(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
  fmt::print(stderr, "landfall-starpu-mpi: {}\n",
             fmt::format(text, std::forward<Arguments>(arguments)...));
  std::_Exit(EXIT_FAILURE);
}

}  // namespace landfall::starpu_mpi

#pragma once

#include <cstdint>

namespace landfall::launch {

/// Where the ranks' standard output and standard error go.
enum class Output : std::uint8_t {
  labelled,            ///< Each line to this process's stream of the same name, after "[rank] ".
  labelled_to_errors,  ///< The same, but both to standard error.
  inherited,           ///< Ranks write to this process's streams themselves.
  captured,            ///< Kept for `LocalJob::output` and `LocalJob::errors`.
};

}  // namespace landfall::launch

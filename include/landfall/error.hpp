#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

#include "landfall/error_codes.h"
#include "landfall/types.hpp"

namespace landfall {

enum class ErrorCode : std::uint8_t {
#define LANDFALL_ENUMERATOR(name, meaning) name,
  LANDFALL_ERROR_CODES(LANDFALL_ENUMERATOR)
#undef LANDFALL_ENUMERATOR
};

/// The enumerator's own name, such as "peer_lost".
LANDFALL_API std::string_view name_of(ErrorCode code);
LANDFALL_API std::string_view meaning_of(ErrorCode code);

/// True when something went wrong. The message names the peer, its address, the tag and the cause.
struct Error {
  ErrorCode code = ErrorCode::ok;
  std::string message{};

  explicit operator bool() const { return code != ErrorCode::ok; }
};

/// Thrown while reading options or joining. Operations report through their callbacks instead.
class LANDFALL_API Exception : public std::runtime_error {
 public:
  Exception(ErrorCode code, const std::string& message)
      : std::runtime_error(message), code_(code) {}

  [[nodiscard]] ErrorCode code() const { return code_; }

 private:
  ErrorCode code_;
};

}  // namespace landfall

#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

#include "landfall/types.hpp"

/// Every error code, as X(name, meaning). The numbers travel on the wire, so only append.
#define LANDFALL_ERROR_CODES(X)                                      \
  X(ok, "success")                                                   \
  X(peer_lost, "the peer crashed, stopped, restarted or is cut off") \
  X(peer_left, "the peer closed its node")                           \
  X(replaced, "a newer process has taken this rank")                 \
  X(too_large, "the message is larger than its buffer")              \
  X(rejected, "the receiver rejected the message")                   \
  X(cancelled, "the operation was cancelled")                        \
  X(revoked, "the channel was revoked")                              \
  X(closed, "this node is closed")                                   \
  X(no_room, "a local limit is reached")                             \
  X(invalid_argument, "an argument or option is not valid")          \
  X(join_failed, "the job could not be joined")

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

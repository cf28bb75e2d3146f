#pragma once

#include <memory>
#include <string>

#include "landfall/error.hpp"

namespace landfall::protocol {

/// Why operations failed. One is shared by all that failed together.
struct Cause {
  ErrorCode code;
  std::string text;
};
using CauseRef = std::shared_ptr<const Cause>;

inline CauseRef make_cause(ErrorCode code, std::string text = {}) {
  if (text.empty()) text = meaning_of(code);
  return std::make_shared<const Cause>(Cause{code, std::move(text)});
}

}  // namespace landfall::protocol

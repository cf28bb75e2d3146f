#pragma once

#include <memory>

#include "landfall/error.hpp"

namespace landfall::protocol {
struct Hold;
}

namespace landfall::detail {

class Core;

/// Keeps later drains waiting until it ends. Any thread may make or end one.
class Hold {
 public:
  Hold(std::shared_ptr<Core> core, const protocol::Hold& terms);
  Hold(Hold&& other) noexcept;
  Hold& operator=(Hold&&) = delete;
  ~Hold() { end({}); }

  /// `unheard` is a failure that no callback was told of. The first drain after the hold began
  /// reports it, or else `close` or the exit status. Only the first call counts.
  void end(Error unheard);

 private:
  struct Entry;

  std::shared_ptr<Core> core_;
  Entry* entry_ = nullptr;  ///< The engine frees it, after `end`.
};

}  // namespace landfall::detail

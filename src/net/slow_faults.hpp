#pragma once

#include <atomic>

#include "memory/pages.hpp"
#include "protocol/base/host.hpp"

namespace landfall::net {

/// Notices a run of page faults that each sleep for milliseconds. Any thread may use it.
class SlowFaults {
 public:
  /// As `memory::touch_pages`.
  bool touch_pages(std::span<const iovec> memory, memory::Access access);
  /// Whether they have lately taken more time than has passed between them.
  [[nodiscard]] bool are_common() const;

 private:
  std::atomic<protocol::Duration> excess_{};  ///< Of their time over the time between them.
  std::atomic<protocol::Time> last_at_{};
};

}  // namespace landfall::net

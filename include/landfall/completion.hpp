#pragma once

#include <concepts>
#include <cstdint>
#include <utility>

#include "landfall/error.hpp"
#include "landfall/function.hpp"
#include "landfall/types.hpp"

namespace landfall {

/// What became of a message.
enum class Delivery : std::uint8_t {
  delivered,      ///< The receive completed successfully.
  not_delivered,  ///< No receive has completed, or ever will, with this message.
  unknown,        ///< The receive may have completed, and its confirmation been lost.
};

/// The result of one operation.
struct Completion {
  Error error{};
  Rank peer = 0;  ///< The destination, the source that matched, or the source that failed.
  Tag tag = 0;
  std::uint64_t size = 0;  ///< Of the message, which may be smaller than the receive's buffer.
  Delivery delivery = Delivery::delivered;
  Clock::time_point ready_at{};  ///< When this completion entered the ready queue.

  [[nodiscard]] bool ok() const { return !error; }
};

using Callback = Function<void(Completion)>;

/// The callback of a send or receive: anything that makes a `Callback`, or what `defer_post`
/// returns. Only a post can call it. So no other callback can wrap a deferred one, and pass its
/// post off as a new one.
class PostCallback {
 public:
  PostCallback() = default;
  template <std::convertible_to<Callback> F>
  PostCallback(F&& callable) : callback_(std::forward<F>(callable)) {}

 private:
  friend class Channel;

  Callback callback_;
};

}  // namespace landfall

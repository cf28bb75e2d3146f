#pragma once

#include <sched.h>

#include <array>
#include <memory>
#include <vector>

namespace landfall::detail {

/// Lets many threads keep an object alive for a moment, without fighting over its count of owners.
/// Each processor core counts on an anchor of its own, which is one owner.
template <typename T>
class Anchors {
 public:
  using Chain = std::vector<std::shared_ptr<void>>;

  /// Call it once, before any `hold`. They serve while the result lives, which the object itself
  /// must not own.
  [[nodiscard]] Chain drop(const std::shared_ptr<T>& object) {
    Chain chain;
    for (std::weak_ptr<T>& anchor : anchors_) {
      const auto made = std::make_shared<Anchor>(object);
      anchor = std::shared_ptr<T>(made, object.get());
      chain.push_back(made);
    }
    return chain;
  }

  [[nodiscard]] std::shared_ptr<T> hold(T& object) const {
    auto held = anchors_[static_cast<unsigned>(sched_getcpu()) % anchors_.size()].lock();
    return held ? held : object.shared_from_this();
  }

 private:
  struct Anchor {
    explicit Anchor(std::shared_ptr<T> own) : object(std::move(own)) {}

    std::shared_ptr<T> object;
    std::array<std::byte, 64> padding{};  ///< Keeps the next one's count out of this cache line.
  };

  std::array<std::weak_ptr<T>, 32> anchors_;
};

}  // namespace landfall::detail

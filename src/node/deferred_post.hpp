#pragma once

#include <memory>

#include "landfall/completion.hpp"
#include "protocol/base/operation.hpp"

namespace landfall::detail {

class Core;

/// The callback that `defer_post` returns. It stands in the ledger until it is called or destroyed.
class DeferredPost {
 public:
  using Interceptor = Function<void(Completion, Callback)>;

  DeferredPost(std::shared_ptr<Core> core, Callback callback, bool has_begun = false);
  DeferredPost(DeferredPost&& other) noexcept;
  DeferredPost& operator=(DeferredPost&&) = delete;
  ~DeferredPost();

  void operator()(Completion done);

  /// Whether the callback is one of these, made by `core` and not yet called.
  static bool is_one(Callback& callback, const Core& core);
  /// If the callback is one of these, it notes that Landfall will call it, and no wrapper.
  static void claim(Callback& callback);
  /// As `Channel::intercept`.
  static Callback intercept(Callback callback, Interceptor interceptor);
  /// The action with which to post an operation whose callback `is_one`.
  static void post(protocol::Operation& operation);

 private:
  struct Entry;

  void end();

  std::shared_ptr<Core> core_;
  Entry* entry_ = nullptr;  ///< The engine frees it, after `end`.
};

}  // namespace landfall::detail

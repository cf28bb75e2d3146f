#pragma once

#include <memory>

#include "landfall/completion.hpp"
#include "protocol/base/ledger.hpp"

namespace landfall::protocol {

/// A callback that may hand its failure back, so that drains must wait for it if there is one.
struct Forwarder {
  void operator()(Completion done) const { (*callback)(std::move(done)); }

  /// The hold that the caller must open, or null if `failed` is any other callback.
  static Hold* wake_hold_of(const Callback& failed) {
    const auto* const forwarder = failed.target<Forwarder>();
    const bool wakes = forwarder != nullptr && std::exchange(forwarder->hold->is_dormant, false);
    return wakes ? forwarder->hold : nullptr;
  }

  Hold* hold;  ///< `callback` owns it, and ends it.
  std::unique_ptr<Callback> callback;
};

}  // namespace landfall::protocol

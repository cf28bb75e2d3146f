#pragma once

#include <chrono>
#include <memory>
#include <optional>

#include "landfall/node.hpp"

namespace tomography {

/// Readmits replaced ranks, and hands out one channel for each attempt at the work.
///
/// A channel's number is the sum of all ranks' generations, plus one. Every restart raises it, and
/// every rank hears of every restart, so ranks meet on the same channel with no coordinator.
class Recovery {
 public:
  /// Takes over the node's peer events.
  explicit Recovery(const landfall::Node& node);
  ~Recovery();

  /// A channel that this process has not used yet, which the next restart of any rank revokes.
  /// Empty if no rank has been replaced within `patience`.
  std::optional<landfall::Channel> next_channel(std::chrono::milliseconds patience);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;  // Events that are already queued may run after the destructor.
};

}  // namespace tomography

#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "protocol/base/bundle.hpp"
#include "protocol/messaging/context.hpp"
#include "protocol/messaging/stream_load.hpp"

namespace landfall::protocol {

/// The receiving side of bundles. Of the receives that have matched in a turn, those whose messages
/// lie side by side in a sender's bundle make one haul, which the movers pull as a whole.
class Hauls {
 public:
  using Visit = absl::FunctionRef<void(Operation&)>;

  explicit Hauls(const Context& context) : context_(context), load_(context.config.bundles) {}

  void note_message(std::uint64_t size) {
    if (!context_.shards.is_split()) load_.note_message(size, context_.wall_time());
  }
  [[nodiscard]] bool empty() const { return hauls_.empty() && waiting_.empty(); }
  /// What senders are told.
  [[nodiscard]] Bundling wish() const;

  /// Takes the receive's page faults, and keeps it for `start`. False if it must be pulled alone.
  bool add(Operation& receive);
  /// Calls `pull` with the whole of each new haul.
  void start(Visit pull);
  /// The receive has failed. Returns the whole of its haul, if the movers must be told to stop.
  Operation* remove(Operation& receive);
  /// The movers have let go of a haul. Calls `visit` for each member. One that still has its
  /// `place` lacks its bytes: the haul has failed, and a pull of its own will show whose fault it
  /// was.
  void release(const Operation& whole, Visit visit);

 private:
  void join(Operation& receive);
  void note_pull(std::size_t messages);

  const Context& context_;
  StreamLoad load_;
  List<Operation, &Operation::in_flight> waiting_;    ///< Receives that are in no haul yet.
  List<Operation, &Operation::in_flight> unstarted_;  ///< The wholes of this turn's hauls.
  std::vector<Operation*> sorted_;
  absl::node_hash_map<std::uint64_t, Bundle> hauls_;  ///< By the id of the first member.
  std::uint64_t recent_pulls_ = 0;
  std::uint64_t recent_messages_ = 0;
  Time declines_until_{};
};

}  // namespace landfall::protocol

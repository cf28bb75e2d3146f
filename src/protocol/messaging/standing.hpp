#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "landfall/message.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

/// A subscription or an offer handler: the `account` of its own operation and of each that it
/// makes.
struct Standing {
  TagRange tags;
  SubscriptionLimits limits{};
  /// Exactly one of these is set. They run on workers. A message's operation comes back through
  /// `StandingReceives::release`, and an offer is answered with `accept` or `reject`.
  std::function<void(Operation& message)> on_message{};
  std::function<void(std::uint64_t offer_id, const Envelope&)> on_offer{};

  // Shared with the workers. Whoever finishes last runs the operation's callback.
  std::uint32_t unfinished_jobs = 1;  ///< The handler's calls, and the completion. Used atomically.
  Operation* ended = nullptr;

  // The engine's own.
  Operation* operation = nullptr;  ///< Null once it has completed.
  std::uint64_t held_bytes = 0;
  std::uint32_t held_messages = 0;  ///< Unreleased messages, or offers outside the early budget.
  std::uint32_t arriving = 0;       ///< Messages that the handler has yet to be given.
  bool turned_away = false;  ///< A sender was told nothing, and must hear when there is room.
};

/// Takes the messages that no posted receive matches, by making a receive for each.
class StandingReceives {
 public:
  explicit StandingReceives(Engine& engine) : engine_(engine) {}

  void post(Operation& operation);
  void end(Operation& operation, const CauseRef& cause);
  /// Ends those on `channel`, or all.
  void end_all(std::optional<ChannelId> channel, const CauseRef& cause);

  /// How many messages like this one could be taken now. Early arrivals go first.
  std::uint64_t room_for(const Envelope& envelope, bool is_next_in_line);
  /// Only after `room_for` said yes.
  void take(const Envelope& envelope, std::unique_ptr<std::byte[]> payload);

  void release(Operation& message);
  void accept(std::uint64_t offer_id, Operation& receive);
  void reject(std::uint64_t offer_id);
  /// Completes a receive that `take` made.
  void complete(Operation& receive);
  /// Takes waiting messages if room has appeared. Each tick also looks for room in the budget.
  void use_new_room(bool is_tick);
  [[nodiscard]] bool has_new_room() const { return has_new_room_; }

 private:
  Standing* find(const Key& key);
  void feed(Standing& standing);
  void take_message(Standing& standing, Operation& receive, const Envelope& envelope);
  void take_offer(Standing& standing, Operation& receive, const Envelope& envelope);
  void complete_if_ended(Standing& standing);

  Engine& engine_;
  PeerList all_;
  absl::flat_hash_map<Key, Standing*> subscriptions_;
  std::vector<Standing*> offer_handlers_;
  bool has_new_room_ = false;
};

}  // namespace landfall::protocol

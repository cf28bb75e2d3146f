#pragma once

#include <memory>

#include "protocol/base/operation.hpp"
#include "protocol/base/table.hpp"
#include "protocol/messaging/eager_allowance.hpp"
#include "protocol/messaging/frame_window.hpp"

// The messaging state that belongs to one peer.
namespace landfall::protocol {

/// The pending sends on one tag to one peer. It is `ready` to write, `parked` until the receiver
/// asks for it, or neither, when it has nothing unwritten or a cancellation is undecided.
struct SendQueue : TableEntry {
  TagList sends;
  Operation* next = nullptr;    ///< The first that is not written.
  std::uint64_t allowance = 0;  ///< Messages that a refusing receiver has asked for.
  std::uint64_t probe_sequence = 0;
  std::uint32_t cancels = 0;
  std::int32_t priority = 0;
  SetHook ready;
  ListHook parked;

  bool operator<(const SendQueue& other) const { return priority > other.priority; }
};

struct Outflow {
  SortedSet<SendQueue, &SendQueue::ready> ready;
  List<SendQueue, &SendQueue::parked> parked;        ///< In the order of their probes.
  List<Operation, &Operation::in_flight> in_flight;  ///< In the order written.
  EagerAllowance allowance;
  std::uint32_t cancels = 0;
  bool refused = false;  ///< Send only what the receiver asks for.
  bool probed = false;   ///< The receiver reports its new receives to us.

  /// Whether something could be written, now or once the peer has acknowledged more.
  [[nodiscard]] bool has_unsent() const { return !ready.empty() || (!refused && !parked.empty()); }
  [[nodiscard]] bool has_output() const { return has_unsent(); }
  /// How many records posting threads may write before the engine must look again.
  [[nodiscard]] std::uint32_t express_credit() const { return FrameWindow::least_limit; }
  [[nodiscard]] bool is_clear() const { return ready.empty() && parked.empty() && cancels == 0; }
  /// Whether a record that its posting thread wrote now would overtake nothing.
  [[nodiscard]] bool allows_express() const { return is_clear() && !refused; }
  /// Whether the peer may have a message that it has not confirmed.
  [[nodiscard]] bool has_unconfirmed() const { return !in_flight.empty(); }
};

/// What a receiver knows of a message before it has a buffer for it.
struct Envelope {
  Key key;
  std::uint64_t id = 0;
  std::uint64_t size = 0;
  std::int32_t priority = 0;
  bool eager = false;  ///< The payload came with it.
  bool patient = false;
};

/// A message that came before its receive.
struct Arrival {
  Envelope envelope;
  std::unique_ptr<std::byte[]> payload{};
  ListHook by_source{};
  ListHook by_tag{};
  ListHook by_peer{};
  ListHook by_channel{};
};

/// One tag from one peer. It never has both unmatched receives and early arrivals.
struct SourceBucket : TableEntry {
  TagList posted;
  std::uint64_t posted_count = 0;
  List<Arrival, &Arrival::by_source> early;
  TagList matched;  ///< They complete in this order.
  ListHook due;
};

struct Inflow {
  List<SourceBucket, &SourceBucket::due> due;  ///< Those whose first receive holds its message.
  List<Arrival, &Arrival::by_peer> arrivals;
  std::uint64_t held_bytes = 0;
  std::uint64_t refused_bytes = 0;  ///< What the last refused message would have been charged.
  bool discarding = false;  ///< Between a refusal and the sender's word that it has rewound.
  Rank rank = 0;
  std::uint32_t receives_from_sets = 0;
  ListHook awaits_settling;
  ListHook awaits_wants;
  ListHook awaits_resume;
};

/// Messaging's share of a Peer. Other parts may ask `out` questions, and use nothing else.
struct Flows {
  Outflow out;
  Inflow in;
  PeerList operations;  ///< Those that name this peer alone, oldest first.
};

}  // namespace landfall::protocol

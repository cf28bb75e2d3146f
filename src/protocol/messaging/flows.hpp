#pragma once

#include <atomic>
#include <limits>
#include <memory>
#include <vector>

#include "protocol/base/host.hpp"
#include "protocol/base/operation.hpp"
#include "protocol/base/table.hpp"
#include "protocol/messaging/eager_allowance.hpp"
#include "protocol/messaging/frame_window.hpp"
#include "protocol/messaging/invitations.hpp"

// The messaging state that belongs to one peer.
namespace landfall::protocol {

/// The `extra` of a confirmation with the code `cancelled` that says the message had matched.
inline constexpr std::uint32_t cancel_has_lost = 1;

/// The pending sends on one tag to one peer. It is `ready` to write, `parked` until the receiver
/// asks for it, or neither, when it has nothing unwritten, a cancellation or a copy is unfinished,
/// or a buffer has yet to come.
struct SendQueue : TableEntry {
  TagList sends;
  Operation* next = nullptr;    ///< The first that is not written.
  std::uint64_t allowance = 0;  ///< Messages that a refusing receiver has asked for.
  std::uint64_t probe_sequence = 0;
  std::int64_t priority = 0;  ///< Wider than a send's, so that a repair can outrank them all.
  std::uint32_t cancels = 0;
  bool completing = false;  ///< A task is completing its decided sends.
  bool is_parked = false;
  SetHook by_priority;
  ListHook in_line;  ///< In `ReadyQueues`, `Outflow::parked` or `Outbox::held_`.

  bool operator<(const SendQueue& other) const { return priority > other.priority; }
};

/// A peer's queues that have a send to write. Most have priority 0, and those need no sorting.
class ReadyQueues {
 public:
  [[nodiscard]] bool empty() const { return ordinary_.empty() && ranked_.empty(); }

  void add(SendQueue& queue) {
    queue.priority =
        queue.next->goes_first ? std::numeric_limits<std::int64_t>::max() : queue.next->priority;
    if (queue.priority == 0) return ordinary_.push_back(queue);
    ranked_.push_back(queue);
    by_priority_.insert(by_priority_.end(), queue);
  }

  [[nodiscard]] bool has_priority_above(std::int32_t priority) const {
    return (!ordinary_.empty() && priority < 0) ||
           (!ranked_.empty() && by_priority_.begin()->priority > priority);
  }

  SendQueue& most_urgent() {
    if (ranked_.empty()) return ordinary_.front();
    SendQueue& best = *by_priority_.begin();
    return best.priority > 0 || ordinary_.empty() ? best : ordinary_.front();
  }
  SendQueue& longest_waiting() {
    if (ranked_.empty() || ordinary_.empty())
      return (ranked_.empty() ? ordinary_ : ranked_).front();
    SendQueue& one = ordinary_.front();
    SendQueue& other = ranked_.front();
    return one.next->order < other.next->order ? one : other;
  }

  /// Calls `visit` for the queues that would follow one of this priority, until it returns false.
  void visit_next_queues(std::int64_t priority, const auto& visit) const {
    const auto walk = [&](const auto& queues) {
      for (const SendQueue& queue : queues) {
        if (!visit(queue)) return;
      }
    };
    priority == 0 ? walk(ordinary_) : walk(by_priority_);
  }

 private:
  List<SendQueue, &SendQueue::in_line> ordinary_;
  List<SendQueue, &SendQueue::in_line> ranked_;
  SortedSet<SendQueue, &SendQueue::by_priority> by_priority_;
};

/// The head that is on its way to a peer, if its `size` is not 0.
struct Push {
  Operation* send = nullptr;  ///< While some of it is unwritten.
  std::uint32_t size = 0;
  std::uint32_t written = 0;
  std::uint64_t ends_at = 0;  ///< The stream's count after its latest frame.
  Time began{};
  bool is_invited = false;
  Time rests_until{};  ///< After one that took too long.
};

struct Outflow {
  /// Of the window, for messages that are more urgent than those which have filled it.
  static constexpr std::uint32_t headroom = 16;

  ReadyQueues ready;
  List<SendQueue, &SendQueue::in_line> parked;       ///< In the order of their probes.
  List<Operation, &Operation::in_flight> in_flight;  ///< In the order written.
  PeerList sends;                                    ///< Oldest first.
  EagerAllowance allowance;
  Push push;
  FrameWindow window;              ///< Of messages and probes.
  std::uint64_t stale_before = 0;  ///< Probes with a lower sequence must be repeated.
  std::uint32_t pending = 0;
  std::uint32_t tags = 0;  ///< With pending sends.
  std::uint32_t cancels = 0;
  std::uint32_t copying = 0;  ///< Sends that are `in_copy`.
  std::uint32_t without_buffer = 0;
  std::int32_t usual_priority = 0;  ///< Of the last message that needed no headroom.
  std::uint16_t pace = 128;         ///< Links keeps it: see `Pacer`.
  std::uint8_t picks = 0;           ///< Counts the choices of a queue, and wraps.
  Bundling bundling = Bundling::declined;
  bool refused = false;  ///< Send only what the receiver asks for.
  bool probed = false;   ///< The receiver reports its new receives to us.
  /// Links sets this on a connection so slow that whole records keep being broken off.
  bool pulls_large = false;
  /// Links sets this once the connection has long been the limit, as under a cap on each flow.
  bool overflows = false;
  bool failing = false;       ///< The session is over, and some of its operations have yet to fail.
  std::uint16_t bundles = 0;  ///< With the movers. If it wraps, one record may pass them.
  /// Operations whose buffers are with the movers, receives too. It takes no room of its own here.
  std::uint32_t transfers = 0;

  [[nodiscard]] bool has_parked_output() const {
    return !parked.empty() && (!refused || parked.front().probe_sequence < stale_before);
  }
  /// Whether something could be written, now or once the peer has acknowledged more.
  [[nodiscard]] bool has_unsent() const {
    return (!ready.empty() || has_parked_output()) && !failing;
  }
  [[nodiscard]] bool has_messages() const {
    if (!has_unsent()) return false;
    return express_credit() > 0 ||
           (window.count() < usual_limit() + headroom && ready.has_priority_above(usual_priority));
  }
  /// Whether the movers, which can use several flows, should carry it. An urgent one has not
  /// waited.
  [[nodiscard]] bool is_overflow(const Operation& send, Time now) const {
    return overflows && now - send.posted_at >= 2ms;
  }
  [[nodiscard]] bool is_pushing() const { return push.send != nullptr && !failing; }
  [[nodiscard]] bool has_output() const { return has_messages() || is_pushing(); }
  [[nodiscard]] bool may_push() const {
    return push.is_invited && push.size == 0 && !pulls_large && allowance.is_mostly_unused();
  }
  /// How many more messages may be written before the peer has acknowledged some.
  [[nodiscard]] std::uint32_t express_credit() const {
    return usual_limit() - std::min(usual_limit(), window.count());
  }
  [[nodiscard]] std::uint32_t usual_limit() const {
    return std::min<std::uint32_t>(pace, allowance.window_frames() - headroom);
  }
  [[nodiscard]] bool is_clear() const { return ready.empty() && parked.empty() && cancels == 0; }
  /// Whether a record that its posting thread wrote now would overtake nothing.
  [[nodiscard]] bool allows_express() const {
    return is_clear() && copying == 0 && without_buffer == 0 && !refused && !pulls_large &&
           express_credit() > 0;
  }
  /// Whether the peer may have a message that it has not confirmed.
  [[nodiscard]] bool has_unconfirmed() const { return !in_flight.empty(); }
};

/// What a receiver knows of a message before it has a buffer for it.
struct Envelope {
  Key key;
  std::uint64_t id = 0;
  std::uint64_t size = 0;
  std::int32_t priority = 0;
  bool eager = false;  ///< All of its payload comes unasked, so it is held or refused as a whole.
  bool patient = false;
  bool is_pushed = false;        ///< It is not eager, but a head follows it.
  std::uint32_t head_bytes = 0;  ///< Of what follows it in frames of their own, unless dropped.
  std::uint32_t serial = 0;      ///< Of an urgent one: see `UrgentPlace`.
  std::uint64_t sequence = 0;    ///< Its place in its session's stream.
  std::uint32_t header = 0;      ///< The user's.
  BundlePlace place{};
  ErrorCode refusal = ErrorCode::ok;  ///< As its send's.

  /// Whether its payload is in its own frame.
  [[nodiscard]] bool is_record() const { return eager && head_bytes == 0; }
};

/// A `push` frame whose payload is still coming. That is never collected, but taken piece by piece.
struct PushedFrame {
  wire::Frame header;
  std::uint32_t arrived = 0;
  std::uint32_t checksum = 0;  ///< Of those bytes.

  [[nodiscard]] std::size_t left_bytes() const { return header.size - arrived; }
  [[nodiscard]] bool is_intact() const { return checksum == header.payload_checksum; }
};

struct TagBucket;

/// A message that came before its receive.
struct Arrival {
  Envelope envelope;
  std::unique_ptr<std::byte[]> payload{};
  std::unique_ptr<Head> head{};
  std::uint64_t posts_ahead = 0;  ///< How many posts the application had made when it came.
  std::uint64_t order = 0;        ///< When it joined its tag's line.
  SourceBucket* bucket = nullptr;
  TagBucket* tag = nullptr;
  ListHook by_source{};
  ListHook by_tag{};
  ListHook by_peer{};
};

/// A reason to ask refused senders for a tag. It belongs to whatever waits for the messages.
struct Want {
  Key tag;
  Sources sources;
  std::uint64_t serial = 0;
  bool is_for_subscription = false;
  SetHook hook{};

  bool operator<(const Want& other) const { return serial < other.serial; }
};

/// The unmatched receives that have the same tag and the same sources, oldest first.
struct ReceiveQueue {
  enum class Kind : std::uint8_t { one_source, any_source, set_of_sources };

  /// Receives that a cancellation has taken out of the queue, and that have yet to fail.
  struct Cancelled {
    TagList receives;
    /// Each cancellation's first and last `order`, rising. The receives themselves bear no mark.
    std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges;
  };

  explicit ReceiveQueue(Kind own_kind) : kind(own_kind) {}

  /// It is too high if a cancel has taken receives out of the middle.
  [[nodiscard]] std::uint64_t count() const {
    return posted.empty() ? 0 : posted.back().sequence - posted.front().sequence + 1;
  }
  [[nodiscard]] bool has_receives() const { return !posted.empty() || cancelled; }

  TagList posted;
  std::unique_ptr<Cancelled> cancelled;
  std::unique_ptr<Want> want;
  Kind kind;
};

/// One tag from one peer. It never has both unmatched receives and arrivals that they could take.
struct SourceBucket : TableEntry, ReceiveQueue {
  static constexpr std::uint64_t none = std::numeric_limits<std::uint64_t>::max();

  SourceBucket() : ReceiveQueue(Kind::one_source) {}

  bool failing = false;  ///< A task is completing its failed receives.
  List<Arrival, &Arrival::by_source> early;
  std::uint64_t withdrawn_from = none;  ///< Its sender has cancelled the arrivals from this on.
  TagList matched;                      ///< They complete in this order.
  ListHook due;
};

struct Inflow {
  PeerList receives;                           ///< Those that name this peer alone.
  List<SourceBucket, &SourceBucket::due> due;  ///< Those whose first receive holds its message.
  List<Arrival, &Arrival::by_peer> arrivals;
  List<Head, &Head::open> open_heads;  ///< Two at most: an eager block can pass a head.
  std::uint64_t held_bytes = 0;
  Rank rank = 0;
  std::uint32_t pending = 0;
  std::uint32_t pulls = 0;
  std::uint32_t early_pushes = 0;  ///< Arrivals that came with a head.
  /// Changes whenever a session ends or begins. Any thread may read it.
  std::atomic<std::uint32_t> epoch = 0;
  Invitation invitation{};       ///< As it was last told.
  bool discarding = false;       ///< Between a refusal and the sender's word that it has rewound.
  bool is_read_in_place = true;  ///< Until a checksum of bytes that were fails.
  ListHook awaits_settling;
};

/// Messaging's share of a Peer. Other parts may ask `out` questions, and use nothing else.
struct Flows {
  Outflow out;
  Inflow in;
};

}  // namespace landfall::protocol

#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "protocol/node_context.hpp"
#include "protocol/session/long_turn.hpp"
#include "wire/health.hpp"

namespace landfall::protocol {

class Connector;
class Messaging;
class Sessions;
class Signs;

/// Carries each session's stream over whichever control connection it has at the moment.
///
/// Both ends open a connection with `sync`, which says how many frames they have received, and go
/// on from the other's count. So closing a connection never loses anything: that is how corruption
/// is repaired, and how a quiet pair gives its sockets back.
class Links {
 public:
  Links(const NodeContext& context, Sessions& sessions, Connector& connector, Messaging& messaging,
        Signs& signs);

  void attach(Peer& peer, Connection connection, bool was_dialled);
  /// Whether to refuse the peer's call, as one that was overtaken by this node's own. If it
  /// calls again before it has answered on that connection, it has really lost it.
  bool insist_on_own_link(Peer& peer);
  void drop(Peer& peer);
  /// Like `drop`, and tells the peer that this is no fault.
  void hang_up(Peer& peer);
  /// The last frame of a session. Its connection may be the only one that still reaches the peer.
  void tell_of_loss(Peer& peer, std::string_view why);
  /// The next turn follows a pause, or is behind. It reads all that has gathered, since a second
  /// turn for the rest would write to each peer again.
  void expect_a_group() { turn_->expects_a_group = true; }
  [[nodiscard]] bool expects_a_group() const { return turn_->expects_a_group; }
  /// The workers had tasks for so long a pause. If that is long, peers need not hurry their
  /// records.
  void note_pause(Duration pause, Time end);
  void begin_turn() {
    turn_->is_group = std::exchange(turn_->expects_a_group, false);
    turn_->bytes_read = 0;
    turn_->long_turn.begin();
  }
  [[nodiscard]] bool has_served_a_stream() const { return turn_->long_turn.has_served_a_stream(); }
  /// Repairs a turn that stopped for good in a record's copy. That turn keeps its buffers.
  void abandon_turn(ShardIndex shard = whole_node);

  /// Has each connection report to the loop that now serves its peer.
  void follow_owners();
  void lend_shards();
  /// Right after that: whether it has got something to write, now or at a deadline.
  [[nodiscard]] bool has_work_for(ShardIndex shard) const;
  void recall_shards();
  /// False if the token is not a control connection's.
  bool handle_socket(Token token, bool readable);

  /// Queues a numbered frame.
  void send(Peer& peer, const wire::Frame& frame);
  /// Has the next flush report what has been received.
  void acknowledge(Peer& peer);
  void mark_dirty(Peer& peer);
  /// Takes the connection back from posting threads, along with any send that one of them wrote.
  void recall(Peer& peer);
  void recall_used_lanes();
  /// For posting threads: see `Engine::claim_express_lane`.
  ExpressLane::Entry claim_lane(Operation& send, ExpressLane::Space& space,
                                ExpressLane::Parcel& parcel);
  void mark_all_dirty();

  /// Writes to each peer that has something queued: once, unless that is a stream.
  void flush();
  /// Whether another turn would find something to do at once.
  bool has_work() { return std::exchange(turn_->more_to_read, false) || !turn_->dirty.empty(); }
  /// Whether there is a reason to have a connection to the peer.
  [[nodiscard]] bool is_wanted(const Peer& peer) const;
  /// Whether it has nothing to send only because it must be asked again for what a fault has lost.
  [[nodiscard]] bool is_between_attempts(const Peer& peer) const;
  /// Acknowledges, and replaces the connections that have stopped working.
  void handle_tick();
  /// A connection or a dial has failed. If that keeps happening, the peer is given up.
  void note_fault(Peer& peer, const Fault& fault, std::string_view why);
  // A question by relay about what has arrived, and its answer. Both need a synced connection.
  void report_arrivals(const Peer& peer, const wire::Arrivals& question);
  void take_arrivals(Peer& peer, const wire::Arrivals& answer);
  /// Gives back connections that are idle or, when sockets are short, least recently used.
  void retire_spare_links();
  void retire(Peer& peer);
  [[nodiscard]] Time deadline() const;
  [[nodiscard]] bool holds_confirms() const { return !turn_->holding_confirms.empty(); }
  [[nodiscard]] bool empty() const { return turn_->linked.empty(); }

 private:
  /// Large enough to make system calls cheap, and small enough to stay in cache. The kernel copies
  /// a quarter more slowly to where `malloc` would put it, 16 bytes into a cache line.
  struct alignas(64) Buffer : std::array<std::byte, (256 << 10) + wire::max_eager_bytes> {};

  static std::unique_ptr<Buffer> make_buffer();

  /// The links that the node or a shard is serving, and what it serves them with.
  struct Turn {
    explicit Turn(const NodeContext* context)
        : long_turn([context] { return context->host.clock() - context->wall_time(); }) {}

    List<Link, &Link::linked> linked;  ///< Least recently used first.
    List<Link, &Link::active> active;  ///< Those that the next tick must look at.
    List<Peer, &Peer::dirty> dirty;
    List<Peer, &Peer::dirty> flushing;
    Peer* in_service = nullptr;  ///< Frames to or from it may be in the buffers.
    List<Link, &Link::holding_confirms> holding_confirms;
    std::size_t bytes_read = 0;
    std::uint64_t all_bytes = 0;  ///< Read or written, in all turns.
    Time backlog_until{};
    bool expects_a_group = false;
    bool is_group = false;
    bool more_to_read = false;
    LongTurn long_turn;
    std::unique_ptr<Buffer> read_buffer = make_buffer();
    std::unique_ptr<Buffer> write_buffer = make_buffer();
    std::array<std::unique_ptr<Buffer>, 2> abandoned_buffers;
    std::atomic<Time> next_look{never};  ///< For tails to probe. Posting threads read the node's.
  };

  /// Whether the session and its connection are in their everyday state, which shards can serve.
  [[nodiscard]] bool is_settled(const Peer& peer) const;
  /// Runs `work` now, or in the node's next turn if the link is still there then. No more is read
  /// from it until that.
  void by_node(Peer& peer, Function<void()> work);
  /// The node goes on with these bytes, which have just been read.
  void leave_to_node(Peer& peer, std::span<const std::byte> bytes);
  void follow_owner(Link& link);

  void read_stream(Peer& peer);
  void adopt(Peer& peer, Batch sends);
  [[nodiscard]] bool has_read_enough() const;
  void read(Peer& peer);
  /// Returns whether more of a block is likely to wait.
  bool read_once(Peer& peer);
  /// Reads into the buffer of a pushed frame's receive if it can, and what follows into `bytes`.
  Moved read_bytes(Peer& peer, std::size_t most_bytes, std::span<const std::byte>& bytes,
                   std::size_t& asked_bytes);
  /// Takes the next frame from the front of `bytes`, or all that is there of a pushed one.
  wire::Parsed next_frame(Peer& peer, std::span<const std::byte>& bytes);
  /// Returns what is left: part of a frame, unless the link went away.
  std::span<const std::byte> take_frames(Peer& peer, std::span<const std::byte> bytes);
  /// A numbered frame. False if it makes no sense.
  bool handle_frame(Peer& peer, const wire::Frame& frame, std::span<const std::byte> payload);
  /// Whether the session is live, with nothing that must reach the peer ahead of a record.
  [[nodiscard]] bool is_undisturbed(const Peer& peer) const;
  bool take_link_frame(Peer& peer, const wire::Frame& frame);
  void break_link(Peer& peer, const std::string& why);

  void mark_retiring(Link& link);
  /// Whether an unacknowledged message is in flight, earlier in the stream than `sequence`.
  static bool has_message_before(const Peer& peer, std::uint64_t sequence,
                                 bool with_payload = false);
  void note_confirm(Peer& peer, std::uint64_t id);
  [[nodiscard]] bool is_progress_up_to(const Peer& peer, std::uint64_t acknowledged) const;
  void report_hold_up(Peer& peer, Time since, bool was_trouble);
  void take_hold_up(const Peer& peer, std::int32_t held_up_ms);
  void ask_for_arrivals(Peer& peer);
  void send_arrivals(const Peer& peer, wire::Notice::Kind kind, const wire::Arrivals& arrivals);
  void note_arrivals(Peer& peer, std::uint64_t frames, std::uint64_t partial_bytes);
  static void note_answer(Peer& peer);
  void note_flow(Peer& peer);
  void note_progress(Peer& peer);
  void acknowledge_in_time(Peer& peer);
  void report_signs_of_life(Peer& peer);
  void check_progress(Peer& peer);

  void probe_tails();
  void look_soon();

  [[nodiscard]] Time confirms_held_until() const;
  void flush(Peer& peer);
  void write_stream(Peer& peer, wire::FrameWriter& writer);
  void write_link_frames(Peer& peer, wire::FrameWriter& writer);
  /// Reports what has been received, and how much the peer may send ungranted.
  wire::Frame link_frame(Peer& peer, wire::FrameType type) const;
  /// Asked before the stream is written: whether all that it has queued could wait.
  bool could_hold_output(Peer& peer);
  /// Asked afterwards. Any messages have the numbers from `first_message` on.
  [[nodiscard]] bool may_hold(const Peer& peer, std::uint64_t first_message,
                              std::size_t bytes) const;
  void hold_output(Link& link, std::span<std::byte> frames);
  void after_write(Peer& peer);

  const NodeContext& context_;
  Sessions& sessions_;
  Connector& connector_;
  Messaging& messaging_;
  Signs& signs_;
  const std::vector<Rank> neighbours_;
  absl::flat_hash_map<Token, Peer*> by_token_;
  PerShard<Turn> turn_{context_.shards, &context_};
  std::uint32_t retiring_ = 0;
  std::atomic<bool> a_lane_was_used_{false};
};

}  // namespace landfall::protocol

#pragma once

#include <absl/functional/function_ref.h>
#include <sys/uio.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "landfall/options.hpp"
#include "landfall/peer_event.hpp"
#include "landfall/ready_queue.hpp"
#include "landfall/snapshot.hpp"
#include "protocol/base/socket_budget.hpp"
#include "wire/greeting.hpp"
#include "wire/health.hpp"
#include "wire/observation.hpp"

// Everything that the protocol needs from outside. Real sockets and threads implement these
// interfaces, and so does the simulator.
namespace landfall::protocol {

class Bulk;
class Health;
class HealthClient;
struct Operation;

using Time = Clock::time_point;
using Duration = Clock::duration;
inline constexpr Time never = Time::max();

/// Names a socket in readiness events. Tokens are never reused, so a late event finds nothing.
using Token = std::uint64_t;

/// Loop 0 runs the Engine. Loops 1 and up are the movers, which run Bulk, and then any shards.
using LoopIndex = unsigned;
inline constexpr LoopIndex control_loop = 0;
/// Runs Health.
inline constexpr LoopIndex health_loop = ~0U;
/// The readers of the `UrgentLane`. Each hears once of all bytes that come.
inline constexpr LoopIndex urgent_loop = ~1U;

/// No bytes and no error means "not now". The end of the stream reads as ECONNRESET.
struct Moved {
  std::size_t bytes = 0;
  int error = 0;
};

/// Which of a peer's links a connection for tiles takes.
struct LinkChoice {
  /// Each connection on that link holds a copy for as long as it is open, on whichever thread.
  std::shared_ptr<void> users{};
  unsigned choices = 1;
  bool is_relayed = false;
};

/// A non-blocking byte stream. Destroying it closes it.
class Socket {
 public:
  virtual ~Socket() = default;

  virtual Moved read(std::span<const iovec> into) = 0;
  virtual Moved write(std::span<const iovec> from) = 0;
  /// Reports to `loop` for as long as the socket is readable or, if asked, writable.
  virtual void watch(LoopIndex loop, Token token, bool writable) = 0;
  virtual void unwatch() = 0;
  /// Whether later calls of `watch` leave out that bytes wait to be read.
  virtual void ignore_input(bool /*ignores*/) {}
  /// Ends the stream and its reports, while another thread may still be inside `write`.
  virtual void shut_down() = 0;
  /// Makes closing reset the connection. An orderly end would wait behind bytes that are stuck.
  virtual void abort() = 0;
  [[nodiscard]] virtual bool is_connected() const = 0;

  /// The least that the transport has measured.
  [[nodiscard]] virtual Duration round_trip() const = 0;
  /// To the far end. Only the first leg of a detour is measured.
  [[nodiscard]] Duration whole_round_trip() const {
    return (link.is_relayed ? 2 : 1) * round_trip();
  }
  /// The most that one of its packets may hold.
  [[nodiscard]] virtual std::size_t segment_bytes() const { return 0; }
  /// How much longer than `round_trip` its packets have lately taken.
  [[nodiscard]] virtual Duration queueing_delay() const { return {}; }
  /// How much of what was written has been acknowledged. A relay may have done that.
  [[nodiscard]] virtual std::uint64_t acknowledged_bytes() const = 0;
  /// How much of what was written has yet to be acknowledged. It waits for no other thread.
  [[nodiscard]] virtual std::size_t undelivered_bytes() const { return 0; }
  /// After it has broken: false if that may have been the answer to a packet from this end.
  [[nodiscard]] virtual bool was_break_unprovoked() const { return true; }
  /// Reports readable only once this many bytes wait, or the stream has ended.
  virtual void wake_at(std::size_t bytes) = 0;
  /// Lets the far end have at most this much on the wire, however much waits here unread.
  virtual void limit_wire_bytes(std::size_t bytes) = 0;
  /// Has `write` take no more while about this much is unsent or unacknowledged.
  virtual void limit_held_bytes(std::size_t bytes) = 0;
  virtual void lift_held_limit() {}
  /// Spaces its packets so that they leave at no more than this rate. 0 is no limit.
  virtual void limit_rate(std::uint64_t /*bytes_per_second*/) {}
  /// If packets are being lost, stops taking that as a sign to slow down.
  virtual void adapt_to_loss() = 0;
  /// Lets its packets pass others, in the queues that allow that. From then on, several threads may
  /// write at once.
  virtual void give_priority() {}
  /// Counts its traffic as that of the link to `peer`, for `landfall top`.
  virtual void count_for(Rank /*peer*/) {}

  SocketBudget::Ticket ticket;  ///< Given back after the socket has closed.
  LinkChoice link;
};

/// Without a socket, `error` says why; 0 means that there was nobody to accept.
struct Opened {
  std::unique_ptr<Socket> socket{};
  int error = 0;
};

class EngineHost {
 public:
  virtual Opened dial(const wire::Endpoint& endpoint) = 0;
  virtual Opened accept() = 0;
  /// Whether to call `Engine::handle_listener` while connections wait to be accepted.
  virtual void set_accepting(bool accepting) = 0;
  [[nodiscard]] virtual std::uint32_t open_sockets() const = 0;
  [[nodiscard]] virtual std::uint32_t peak_sockets() const = 0;
  [[nodiscard]] virtual ProgressUsage progress_usage() const { return {}; }

  /// Runs what the application has posted so far.
  virtual void run_posted() = 0;
  /// For a shard: whether any post waits that only the node can run.
  [[nodiscard]] virtual bool has_posts_for_the_node() const { return false; }
  /// Comes before each split. False if the system has no thread or descriptor to spare.
  virtual bool make_shards() { return true; }
  /// Pushes callbacks into the ready queue, and `clock` says when.
  virtual void deliver(Batch batch) = 0;
  virtual Time clock() = 0;
  struct Clocks {
    Time application;  ///< For `ready_at`. Unlike `clock`, it stands still while a host is
                       ///< suspended.
    Time own;          ///< `clock`, read no sooner.
  };
  virtual Clocks clocks() {
    const Time now = clock();
    return {now, now};
  }

  /// Runs `command` under Bulk's lock, now or later, in the order of these calls. A posting thread
  /// may call it too.
  virtual void tell_bulk(Function<void(Bulk&)> command) = 0;
  /// Likewise on the health loop. Unless it `is_urgent`, it may wait for that loop's next tick.
  virtual void tell_health(Function<void(Health&)> command, bool is_urgent) = 0;
  /// Whether all of `memory` seems resident. Any thread may ask.
  virtual bool is_resident(std::span<const iovec> memory) = 0;
  /// Whether the movers have lately spent much of their time waiting for cores.
  virtual bool are_movers_crowded() { return false; }
  /// Has another thread call `Copies::run`. A later turn then calls `Engine::handle_copied`.
  virtual void copy_aside(Operation& operation) = 0;
  /// The operation has failed, so its release should not wait for a copy that has not begun.
  virtual void withdraw_copy(Operation& operation) = 0;
  /// Has another thread do work that may block. A host may leave that undone.
  virtual void run_aside(Function<void()>&& /*work*/) {}
  virtual wire::Nonce random_nonce() = 0;
  virtual std::string status_report(const Snapshot& snapshot) = 0;
  /// For any question but `status`.
  virtual std::string answer_observer(wire::Question /*question*/) { return {}; }

 protected:
  ~EngineHost() = default;
};

class HealthHost {
 public:
  /// The connection's packets stay small enough for any path.
  virtual Opened dial(const wire::Endpoint& endpoint) = 0;
  /// Its packets are as large as those of the Engine's connections.
  virtual Opened dial_for_data(const wire::Endpoint& endpoint) = 0;
  virtual Opened accept() = 0;
  /// Whether to call `Health::handle_listener` while connections wait to be accepted.
  virtual void set_accepting(bool accepting) = 0;
  /// Whether the process has no descriptors left but those that are reserved for health.
  virtual bool is_out_of_descriptors() = 0;
  /// For an address of this host: whether it is certain that nothing listens there.
  virtual bool is_vacant(const wire::Endpoint& endpoint) = 0;

  /// Runs `notice` on the control loop, later, in the order of these calls.
  virtual void tell_engine(Function<void(HealthClient&)> notice) = 0;
  /// It goes on while the process is stopped or the host is suspended.
  virtual Time clock() = 0;
  /// That all threads of the process have used.
  virtual Duration cpu_time() = 0;
  virtual wire::Nonce random_nonce() = 0;

 protected:
  ~HealthHost() = default;
};

/// All that Bulk tells the Engine.
class BulkClient {
 public:
  /// The movers have let go of the operation's buffer.
  virtual void handle_released(Operation& operation) = 0;
  /// The same for only some pieces of a send's buffer, with a bit for each.
  virtual void handle_pieces_released(Operation& /*send*/, std::uint64_t /*pieces*/) {}
  /// Tiles to or from `rank` have met one fault after another for too long. Either end may say so.
  virtual void handle_stall(Rank rank, const std::string& why) = 0;
  /// The same, for long enough only if the peer's timeout is shorter than this node's.
  virtual void report_stall(Rank /*rank*/, const std::string& /*why*/) {}
  /// Attempts to pull from `rank` keep failing, and one more has.
  virtual void report_tile_trouble(Rank /*rank*/, const wire::TileTrouble& /*trouble*/,
                                   const std::string& /*why*/) {}
  /// Each call is answered once: by the Puller's `add_stream`, `handle_dial_fault` or
  /// `handle_dial_deferred`.
  virtual void dial_bulk(Rank rank) = 0;
  /// The same, when granted chunks do not come. The sender is told so, and for how long.
  virtual void redial_bulk(Rank rank, Duration silence) = 0;
  /// Bytes have crossed the path to `rank` since the last tick.
  virtual void note_bulk_moved(Rank rank) = 0;
  virtual void note_corruption(Rank rank) = 0;

 protected:
  ~BulkClient() = default;
};

}  // namespace landfall::protocol

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "protocol/base/presence.hpp"
#include "protocol/base/shards.hpp"
#include "protocol/urgent/leftover.hpp"
#include "protocol/urgent/serials.hpp"
#include "protocol/urgent/ticket.hpp"

namespace landfall::protocol {

class Peers;

/// Any thread may call these.
class UrgentHost {
 public:
  virtual EngineHost::Clocks clocks() = 0;
  /// Has the engine take a turn.
  virtual void call_engine() = 0;
  /// That peer's original may be needed, and should not wait for a group.
  virtual void hurry_engine(Rank peer) = 0;

 protected:
  ~UrgentHost() = default;
};

/// Lets the messages of urgent channels overtake the engine. See docs/internals/urgent.md.
///
/// Each such message goes through the session like any other, as its *original*. Its posting thread
/// also writes a *copy* to a connection of its own, a *pipe*. A reader that can prove which receive
/// the copy is for completes that receive, and the engine later confirms it and drops the original.
/// Failing that, the engine may match the copy in the original's place. In any doubt it is dropped.
/// So the lane repairs, holds and decides nothing.
///
/// One lock guards it. No buffer of the program's, socket or ready queue is touched under that.
class UrgentLane {
 public:
  using Ticket = UrgentTicket;

  /// What a reader must push.
  struct Harvest {
    Batch jobs;
    std::vector<std::shared_ptr<UrgentReport>> reports;
    bool has_more = false;  ///< No event will say so.
  };
  using Scratch = std::array<std::byte, 3 * max_urgent_bytes>;

  /// What the engine has yet to hear of a claim.
  struct News {
    Ticket* ticket;
    Ticket::Stage stage;
  };
  enum class Turn : std::uint8_t { now, later, never };
  struct Breakage {
    std::shared_ptr<Pipe> pipe;
    bool is_corrupt;
  };

  UrgentLane(UrgentHost& host, const Presence& presence, const Peers& peers)
      : host_(host), presence_(presence), peers_(peers) {}

  // For posting threads.

  /// `Usher::review` must be posted after each call. Until that has run, nothing overtakes there.
  void declare(ChannelId channel);
  /// It takes no lock, and may be wrong about a channel that is not urgent.
  [[nodiscard]] bool may_be_urgent(ChannelId channel) const {
    return maybe_urgent_[channel % maybe_urgent_.size()];
  }
  [[nodiscard]] bool is_urgent(ChannelId channel);
  /// Takes a send or receive on an urgent channel. `enqueue` hands it to the engine without a
  /// system call, so both know a tag's posts in one order. Returns whether the engine has a part in
  /// getting a message across just now. If it throws, nothing was posted. A send has no copy unless
  /// the caller `may_read` its buffer.
  bool post(Operation& operation, absl::FunctionRef<void()> enqueue, bool may_read = true);
  [[nodiscard]] bool has_operation(std::uint64_t id);
  /// Nothing overtakes a cancel, a revocation or a close that is on its way to the engine.
  void hold() { ++holds_; }
  void release() { --holds_; }

  // For readers.

  /// Serves the pipe with that token, unless another reader is there.
  Harvest read(Token token, Scratch& scratch);
  /// Unless they `were_queued`, the engine completes these and all later receives.
  void note_pushed(const Harvest& harvest, bool were_queued);

  // For the engine.

  void note_review(ChannelId channel);
  /// False if another review of it is on its way.
  bool open(ChannelId channel);
  void shut(ChannelId channel);
  /// Nothing is claimed or copied from then until `resume`.
  void suspend();
  /// While no session has ended, a receive from several sources cannot fail at its post.
  void resume(bool is_job_whole);

  /// Keeps the receive from the readers, for `message` or to fail it. False if one has claimed it.
  bool take(Ticket& receive, const Envelope* message);
  /// The engine runs its post. False if a reader has claimed it.
  bool note_run(Ticket& ticket);
  /// No copy from that peer is taken from now on, up to that one.
  void note_original(Rank peer, std::uint32_t serial);
  /// Keeps it for a send whose post the engine has yet to run, if there is one.
  void keep_confirm(Rank peer, const wire::Frame& confirm);
  [[nodiscard]] bool has_news() const { return has_news_.load(); }
  /// Oldest first. Receives that are being filled are left to their readers, unless it takes `all`.
  std::vector<News> take_news(bool all);
  std::vector<Leftover> take_leftovers();
  /// When the engine may match it. `subscribed` has what the peer has sent to subscriptions.
  Turn turn_of(const Leftover& copy, const Serials& subscribed);
  [[nodiscard]] bool has_copies_for(Rank peer);
  void leave(Ticket& ticket);

  void attach(std::shared_ptr<Pipe> pipe, bool is_outgoing);
  void detach(Pipe& pipe);
  std::vector<Breakage> take_breakages();
  /// The session has ended, and a new process counts from the start.
  void forget(Rank peer);

 private:
  using Lock = std::unique_lock<BriefMutex>;

  struct Declared {
    std::uint32_t reviews_due = 0;
    bool is_open = false;
  };
  /// The receives on one tag, oldest first.
  struct Line : TableEntry {
    List<Ticket, &Ticket::in_line> receives;
  };
  /// The pending sends on one tag to one peer.
  struct Chain : TableEntry {
    std::uint32_t count = 0;
    std::uint32_t last_serial = 0;
  };
  struct Destination {
    std::shared_ptr<Pipe> pipe;
    std::uint32_t last_serial = UINT32_MAX - 20;  ///< So that every test passes the wrap.
    std::uint32_t copies = 0;                     ///< Pending sends that have had one.
  };
  bool post_send(std::unique_ptr<Ticket> ticket, absl::FunctionRef<void()> enqueue, bool may_read);
  bool post_receive(std::unique_ptr<Ticket> ticket, absl::FunctionRef<void()> enqueue);
  void note_breakage(const std::shared_ptr<Pipe>& pipe, bool is_corrupt);

  enum class Reading { drained, full, broken, corrupt };
  Reading read_once(const std::shared_ptr<Pipe>& pipe, Scratch& scratch, Harvest& harvest);
  void take_copy(const std::shared_ptr<Pipe>& pipe, const wire::Parsed& copy, Harvest& harvest);
  void leave_to_engine(Leftover copy);
  void finish(Ticket& receive, bool is_good, std::shared_ptr<UrgentReport> report,
              Harvest& harvest);

  // These need the lock.
  void update_news() { has_news_ = !news_.empty() || !leftovers_.empty() || !breakages_.empty(); }
  [[nodiscard]] bool may_overtake_on(ChannelId channel) const;
  /// The receive that the engine would give the message to, if a reader may fill it.
  Ticket* receive_for(const Envelope& message, std::uint16_t distance);
  std::uint8_t& misses_on(const Key& tag) {
    return misses_[(tag.tag + tag.channel) % misses_.size()];
  }

  UrgentHost& host_;
  const Presence& presence_;
  const Peers& peers_;
  /// Channels share these. The count is prime, since programs number theirs in strides.
  alignas(64) std::array<std::atomic<bool>, 509> maybe_urgent_{};
  alignas(64) std::atomic<bool> has_news_{false};

  alignas(64) BriefMutex mutex_;
  std::atomic<std::uint32_t> holds_{0};
  bool is_suspended_ = true;
  bool is_job_whole_ = false;
  bool may_readers_push_ = true;
  absl::flat_hash_map<ChannelId, Declared> channels_;
  absl::flat_hash_map<std::uint64_t, Ticket*> by_id_;
  Table<Line> lines_;
  Table<Chain> chains_;
  absl::node_hash_map<Rank, Destination> destinations_;
  absl::node_hash_map<Rank, Serials> sources_;
  absl::flat_hash_map<Token, std::shared_ptr<Pipe>> incoming_;
  List<Ticket, &Ticket::in_news> news_;
  std::vector<Leftover> leftovers_;
  std::size_t leftover_bytes_ = 0;
  std::vector<Breakage> breakages_;
  /// Copies that found no receive, so their originals may be waiting for one. Tags share these.
  std::array<std::uint8_t, 251> misses_{};
};

}  // namespace landfall::protocol

#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "protocol/base/revocation_log.hpp"
#include "protocol/health/proofs.hpp"
#include "protocol/health/roster.hpp"
#include "wire/health.hpp"

namespace landfall::protocol {

/// What ranks tell each other on health connections: who runs, who has left, who has been replaced,
/// and which channels are revoked.
///
/// A heartbeat is dated by the reader's own stamp that it echoes, so one that waited in a buffer
/// proves nothing new. News goes ahead of it, so a proof of a rank brings all that it then knew.
class Gossip {
 public:
  /// The state of one connection.
  struct Conversation {
    Rank peer = 0;
    Time greeted_at{};  ///< The peer wrote nothing here before then.

    // What has been written.
    std::uint64_t roster_told = 0;
    std::uint32_t revocations_told = 0;
    std::uint64_t version_told = 0;
    Time version_told_at{};
    Time departure_told_at = never;  ///< Of this node.
    Time last_stamp{};
    std::vector<Time> unechoed_stamps{};  ///< The oldest few that the peer has yet to read.
    bool owes_heartbeat = true;
    bool wants_reply = true;

    // What has been read.
    absl::flat_hash_map<Rank, std::uint64_t> replacements{};  ///< The lives that the peer knows.
    std::uint64_t their_stamp = 0;
    Time their_stamp_read_at{};
    Time echoed{};                     ///< The last of this node's stamps that the peer has read.
    std::uint64_t version_echoed = 0;  ///< The news that it had read by then.
  };

  class Listener {
   public:
    virtual void handle_member(const wire::Member& member) = 0;
    virtual void handle_departures(std::span<const Rank> ranks) = 0;
    virtual void handle_revocation(const Revocation& revocation) = 0;
    virtual void handle_heartbeat(Rank rank) = 0;
    /// `took` leaves out the time that the peer held the question.
    virtual void handle_round_trip(Rank rank, Time asked_at, Duration took) = 0;

   protected:
    ~Listener() = default;
  };

  Gossip(const Roster& roster, const RevocationLog& revocations, Listener& listener,
         Duration peer_timeout = Config{}.peer_timeout)
      : roster_(roster),
        revocations_(revocations),
        listener_(listener),
        proofs_(roster.size()),
        shortest_timeout_(peer_timeout),
        longest_timeout_(peer_timeout) {}

  /// The roster or the revocations have changed.
  void note_news() { ++version_; }
  [[nodiscard]] std::uint64_t version() const { return version_; }
  void note_replaced(Rank rank) { proofs_.forget(rank); }

  /// This node vouches for itself only up to then.
  void set_running_until(Time time) { running_until_ = time; }

  /// Writes some of what is owed. Returns false once nothing is.
  bool write(Conversation& conversation, Time now, wire::FrameWriter& writer) const;
  /// False if the frame makes no sense. `now` is no earlier than its arrival.
  bool read(Conversation& conversation, const wire::Frame& frame,
            std::span<const std::byte> payload, Time now);

  /// Among all ranks, as far as heartbeats have told.
  [[nodiscard]] Duration shortest_timeout() const { return shortest_timeout_; }
  [[nodiscard]] Duration longest_timeout() const { return longest_timeout_; }
  /// When `rank` was last running, by the heartbeats.
  [[nodiscard]] Time proof_of(Rank rank) const { return proofs_.of(rank); }
  [[nodiscard]] const Proofs& proofs() const { return proofs_; }
  /// The neighbour that brought the newest proof of `rank`, and so leads to it.
  [[nodiscard]] std::optional<Rank> next_hop_to(Rank rank) const {
    return proof_of(rank) == Time{} ? std::nullopt : std::optional<Rank>(proofs_.label_of(rank));
  }

 private:
  void write_members(Conversation& conversation, wire::FrameWriter& writer) const;
  void write_heartbeat(Conversation& conversation, Time now, wire::FrameWriter& writer) const;
  bool read_members(Conversation& conversation, std::span<const std::byte> payload);
  bool read_heartbeat(Conversation& conversation, std::span<const std::byte> payload, Time now);
  void read_ages(const Conversation& conversation, Rank first, std::span<const std::byte> payload,
                 Time dated);
  [[nodiscard]] bool means_the_same(const Conversation& conversation, Rank rank) const;

  const Roster& roster_;
  const RevocationLog& revocations_;
  Listener& listener_;
  Proofs proofs_;  ///< Only those that came by heartbeat, since others bring no news.
  Duration shortest_timeout_;
  Duration longest_timeout_;
  std::uint64_t version_ = 1;
  Time running_until_ = never;
};

}  // namespace landfall::protocol

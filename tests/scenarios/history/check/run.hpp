// The records and faults of one run, with the indexes that the rules need.
#pragma once

#include <map>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "history/record.hpp"

namespace landfall::scenario::history {

inline constexpr i64 never = 1LL << 62;

using Event = PeerEvent::Kind;

/// One process of a rank.
struct Incarnation {
  u32 id;
  u32 rank;
  const Header* header;
  std::span<const Record> records;
  i64 killed_at = never;
  i64 ended_at = never;                 ///< By a kill, its `close`, or the end of the run.
  std::vector<const Record*> events{};  ///< In the order of the ready queue.

  [[nodiscard]] bool was_killed() const { return killed_at != never; }
  [[nodiscard]] bool began_closing_before(i64 time) const {
    return header->close_began_at != 0 && header->close_began_at < time;
  }
  [[nodiscard]] i64 happened_at(const Record& event) const;
  /// Whether its own events say that the peer was not live at some moment between the two times.
  [[nodiscard]] bool saw_gone(u32 peer, i64 from, i64 to) const;
};

/// A record, with the process that wrote it.
struct Request {
  const Incarnation* owner = nullptr;
  const Record* record = nullptr;

  const Record* operator->() const { return record; }
  explicit operator bool() const { return record != nullptr; }
  /// When it stopped waiting, whether it completed or its process ended.
  [[nodiscard]] i64 done_at() const {
    return record->completed() ? record->queued_at : owner->ended_at;
  }
};

/// Hits either one incarnation, or the links between two sets of ranks.
struct Fault {
  std::string kind;
  i64 began_at = 0;
  i64 ended_at = 0;
  u32 incarnation = 0;
  u64 one_side = 0;
  u64 other_side = 0;
};

struct Stream {
  u32 from;
  u32 to;
  u32 channel;
  u64 tag;
  auto operator<=>(const Stream&) const = default;
};

template <class Key>
struct Index : std::map<Key, std::vector<Request>> {
  [[nodiscard]] std::span<const Request> of(const Key& key) const {
    const auto found = this->find(key);
    return found == this->end() ? std::span<const Request>() : found->second;
  }
};

class Run {
 public:
  /// A run that has not ended yet is read as it stands now.
  explicit Run(const std::string& folder);

  /// For how long the process was stopped between the two times.
  [[nodiscard]] i64 paused(const Incarnation& process, i64 from, i64 to) const;
  /// Whether it is a cut that some rank is on neither side of, so that nobody is cut off.
  [[nodiscard]] bool has_detour(const Fault& fault) const;
  /// Whether the fault is long or severe enough to lose a peer.
  [[nodiscard]] bool is_hard(const Fault& fault) const;
  [[nodiscard]] bool separates(const Fault& fault, u32 one_rank, u32 other_rank) const;
  [[nodiscard]] bool may_be_revoked(u32 channel, i64 before) const;

  u32 size = 0;
  i64 peer_timeout = 0;
  i64 error_limit = 0;  ///< 10 s, at the default timeout.
  i64 ended_at = now_ns();
  std::map<u32, Incarnation> incarnations;
  std::vector<Fault> faults;

  Index<Stream> sends;     ///< In the order of sending.
  Index<Stream> arrivals;  ///< Whatever matched a send, in the order of the ready queue.
  Index<std::tuple<u32, u32, u64>> receives;  ///< By rank, channel and tag.
  Index<std::tuple<u32, u32>> handlers;       ///< By rank and channel.
  Index<u32> revokes;                         ///< By channel.
  Index<u32> collectives;                     ///< By channel.

 private:
  void read_faults(const std::string& path);
  void add_to_indexes(Incarnation& process, const Record& record);
  void note_revocable(u32 channel, i64 time);

  /// Faults that overlap may add up to a loss, so each of them then excuses one.
  bool faults_overlap_ = false;
  std::map<u32, i64> revocable_since_;
};

}  // namespace landfall::scenario::history

#pragma once

#include <deque>
#include <limits>
#include <map>
#include <optional>
#include <span>

#include "landfall/message.hpp"
#include "landfall/peer_event.hpp"
#include "landfall/sources.hpp"
#include "tests/sim/world/world.hpp"

// What the applications saw and what was done to them. Scenarios write it, and checkers read
// nothing else.
namespace landfall::sim {

/// Steps order what happens at one time. The default is a moment that never comes.
struct Moment {
  Time time = never;
  std::uint64_t step = std::numeric_limits<std::uint64_t>::max();

  explicit operator bool() const { return time != never; }
  bool operator<(const Moment& other) const { return step < other.step; }
};

struct Life;

/// One operation, or one message that a subscription took.
struct Record {
  enum class Kind { send, receive, subscription, offer_handler, readmit, drain };

  Kind kind;
  Sources peers = Sources::any();
  ChannelId channel = 0;
  TagRange tags{};
  std::uint64_t bytes = 0;  ///< Of the message, the buffer, or a subscription's limit.

  std::size_t number = 0;
  const Life* life = nullptr;
  Moment posted{};
  Moment cancelled{};  ///< When `cancel` was first called on it.
  Moment done{};
  Completion result{};

  Moment offered{};   ///< Of a send, and of the receive that accepted it.
  Moment rejected{};  ///< Of a send.
  bool by_subscription = false;
  const Record* message = nullptr;  ///< The send that a receive was matched with.
  bool holds_message = false;       ///< Its buffer had that send's bytes, when it completed.
  std::uint64_t written_bytes = 0;  ///< Up to the last byte of its buffer that had changed.

  [[nodiscard]] Rank peer() const { return peers.ranks().front(); }
  [[nodiscard]] Tag tag() const { return tags.first; }
  [[nodiscard]] ErrorCode code() const { return result.error.code; }
  [[nodiscard]] bool succeeded() const { return done && result.ok(); }
  [[nodiscard]] bool is_send() const { return kind == Kind::send; }
  [[nodiscard]] bool is_receive() const { return kind == Kind::receive; }
  /// A receive that waited in line, as opposed to one made for a subscription or an offer.
  [[nodiscard]] bool is_posted_receive() const {
    return is_receive() && !by_subscription && !offered;
  }
  /// Whether this receive, subscription or handler is there for such a message.
  [[nodiscard]] bool covers(const Record& send) const;
  [[nodiscard]] std::string describe() const;
};

struct Notice {
  Moment at;
  PeerEvent event;
};

/// What a process has been told of one rank.
struct View {
  std::uint32_t generation = 0;
  PeerState state = PeerState::live;

  [[nodiscard]] bool is_live() const { return state == PeerState::live; }
};

/// One process.
struct Life {
  Rank rank = 0;
  std::uint32_t generation = 0;
  std::vector<std::uint32_t> roster{};  ///< The generations that it joined with.
  std::uint32_t eager_bytes = 0;
  bool has_handler = true;  ///< For peer events. Without one it has no notices.
  bool watches = false;
  Moment born{};
  Moment joined{};
  Moment crashed{};
  Moment closing{};
  Moment closed{};
  Moment told_replaced{};
  std::vector<Notice> notices{};
  std::vector<std::vector<Notice>> notices_by_peer{};
  std::vector<const Record*> records{};

  void add_notice(const Notice& notice);
  [[nodiscard]] std::span<const Notice> notices_about(Rank peer) const {
    return peer < notices_by_peer.size() ? notices_by_peer[peer] : std::span<const Notice>();
  }
  [[nodiscard]] std::string name() const { return fmt::format("{}.{}", rank, generation); }
  [[nodiscard]] View view_of(Rank peer, Moment at = {}) const;
  /// Whether it heard, between the two moments, that a session with that rank had ended.
  [[nodiscard]] bool lost_between(Rank peer, Moment from, Moment to,
                                  std::optional<std::uint32_t> of_generation = {}) const;
  /// Whether it still takes part in the job.
  [[nodiscard]] bool is_active(Moment at = {}) const {
    return !(crashed < at) && !(closing < at) && !(told_replaced < at);
  }
};

struct Fault {
  enum class Kind {
    pause,  ///< Of `life`.
    cut,    ///< From one rank to another, as are the next four.
    bulk_cut,
    noise,
    swallow,
    calls,           ///< Of new connections only.
    stalled_writer,  ///< A posting thread has lost its core while it writes to that peer.
    starved,         ///< `life` gets a core only after each `gap`. That excuses no loss.
  };

  Kind kind;
  Time start;
  Time end = never;
  const Life* life = nullptr;
  Rank from = 0;
  Rank to = 0;
  Duration gap{};
};

struct Revocation {
  const Life* life;
  ChannelId channel;
  Moment at;
};

/// When a replacement heard that a survivor had fenced off the older processes of its rank.
struct Fence {
  const Life* replacement;
  const Life* survivor;
  Moment at;
};

/// An operation that could have completed, and neither moved nor failed for over 10 s.
struct Stall {
  const Record* record;
  const char* reason;
  Time since;
};

struct Violation {
  std::string rule;
  std::string text;
};

/// How long an operation waited for a rank that could not answer, while its own process ran.
struct Wait {
  Duration duration{};
  std::string text{};
};

struct History {
  Rank size = 0;
  std::size_t max_revoked_channels = 0;  ///< The revocation that reaches it revokes them all.
  bool needs_a_majority = false;
  bool has_relays = false;  ///< Ranks have enough sockets to carry a detour.
  /// Only completions show progress, and on a very slow link one message outlasts any deadline.
  bool shows_progress = true;
  std::deque<Life> lives;  ///< The first process of each rank, in order, and then replacements.
  std::deque<Record> records;
  std::deque<Fault> faults;
  std::vector<Revocation> revocations;
  std::vector<Fence> fences;
  std::optional<Stall> first_stall;
  std::uint64_t steps = 0;
  /// The ranks whose deadlines are as much longer than the default as their timeouts.
  std::map<Rank, Duration> long_timeouts;

  Moment moment(const World& world) { return {world.now(), ++steps}; }
  [[nodiscard]] Duration scaled_for(Rank rank, Duration deadline) const {
    const auto found = long_timeouts.find(rank);
    return found == long_timeouts.end() ? deadline : deadline * (found->second / 6s);
  }
  [[nodiscard]] auto first_replacement() const { return lives.begin() + size; }
  [[nodiscard]] const Life* find_life(Rank rank, std::uint32_t generation) const;
  [[nodiscard]] const Life& life_of(Rank rank, std::uint32_t generation) const {
    return *find_life(rank, generation);
  }
  /// The process that `life` took for that rank at that moment.
  [[nodiscard]] const Life& peer_of(const Life& life, Rank rank, Moment at = {}) const {
    return life_of(rank, life.view_of(rank, at).generation);
  }
  /// Whether `life` takes `peer` for the live process of its rank.
  [[nodiscard]] bool accepts(const Life& life, const Life& peer) const {
    return life.is_active() && life.view_of(peer.rank).is_live() &&
           &peer_of(life, peer.rank) == &peer;
  }
  [[nodiscard]] bool are_in_session(const Life& one, const Life& other) const {
    return accepts(one, other) && accepts(other, one);
  }
  [[nodiscard]] bool is_superseded(const Life& life, Moment at) const;
  /// The ranks that an operation involves, other than its own.
  [[nodiscard]] std::vector<Rank> involved_in(const Record& record) const;
};

/// The rules that a run has broken.
class Verdict {
 public:
  template <typename... Args>
  void add(std::string rule, fmt::format_string<Args...> format, Args&&... args) {
    violations.push_back({std::move(rule), fmt::format(format, std::forward<Args>(args)...)});
  }
  /// Unless `holds`, blames `record` for `what`.
  void require(bool holds, const char* rule, const Record& record, const char* what) {
    if (!holds) add(rule, "{} {}", record.describe(), what);
  }

  std::vector<Violation> violations;
  Wait longest_wait;
};

}  // namespace landfall::sim

#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "protocol/base/table.hpp"
#include "protocol/bulk/page_checker.hpp"
#include "protocol/bulk/repair_limit.hpp"
#include "protocol/bulk/stall_judge.hpp"
#include "protocol/bulk/stream.hpp"

namespace landfall::protocol {

/// The receiving half of Bulk. It grants chunks of matched messages from one window shared by all
/// senders, and reads them straight into the posted buffers. Nothing but what it granted on a
/// stream can arrive there, so repair is simple: close the stream and grant its chunks again.
class Puller {
 public:
  Puller(const Config& config, BulkHost& host, StallJudge& judge)
      : config_(config),
        host_(host),
        judge_(judge),
        pages_(host, Access::write),
        window_(config.min_window_bytes, config.movers) {}

  /// Fetches bytes [from, to) of the message, or up to its end. No others are touched.
  void pull(const Transfer& transfer, std::uint64_t from = 0, std::uint64_t to = ~std::uint64_t{0});
  void abort(const Operation& operation);
  /// Applies to the chunks that have not been granted yet.
  void set_priority(const Operation& operation, std::int32_t priority);
  void forget(Rank peer);
  /// The peer has a new route. The time that its streams have been stalled still counts.
  void replace_streams(Rank peer);
  /// The peer has one more route. Its streams finish their chunks first.
  void renew_streams(Rank peer);

  void add_stream(Rank peer, std::unique_ptr<Connection> connection);
  /// A dial was refused, reset, garbled or timed out. `reported_at` is on the same clock as
  /// `fault`.
  void handle_dial_fault(Rank peer, Fault fault, Time reported_at, const std::string& why,
                         bool has_ended = true);
  void handle_dial_step(Rank peer, Duration took);
  void handle_trial_step(Rank peer, Duration round_trip, bool has_reached_peer);
  /// A dial ended through no fault of the path: the peer is busy, or this node lacks a socket.
  void handle_dial_deferred(Rank peer);
  /// False if the token is not one of its streams.
  bool handle_socket(Token token, bool readable);
  void handle_tick();
  void detach_slow_checks();
  /// Grants what the window allows. Returns when to call it again, if nothing else happens.
  Time grant();
  /// Writes grants and receipts. True if it released the lock meanwhile, and must be called again.
  bool flush_streams(LoopIndex loop);

 private:
  struct Range {
    std::uint64_t offset;
    std::uint64_t size;
  };

  struct Source;

  struct Pull : Transfer, TableEntry {
    Source* source = nullptr;
    absl::InlinedVector<Range, 1> ungranted{};
    Urgency urgency{};
    std::uint64_t missing_bytes = 0;
    /// The sender's last answer was "not now". It is asked for one small chunk in each tick.
    bool is_postponed = false;
    SetHook by_urgency{};
    ListHook by_age{};
    ListHook resting{};

    [[nodiscard]] bool is_grantable() const {
      return is_available() && !ungranted.empty() && !resting.is_linked() &&
             (!is_postponed || users == 0);
    }
    bool operator<(const Pull& other) const { return urgency < other.urgency; }
  };

  struct PullStream : Stream {
    struct Use {
      std::uint64_t bytes = 0;
      Duration waited{};  ///< For those.

      [[nodiscard]] double speed() const {
        return static_cast<double>(bytes) / static_cast<double>(waited.count() + 1);
      }
    };

    Source* source = nullptr;
    const void* link = nullptr;  ///< The same in streams that take the same route.
    std::uint64_t outstanding_bytes = 0;
    std::uint64_t carried_bytes = 0;
    Urgency laxest{};                 ///< Of its chunks since it last had none.
    std::vector<wire::Frame> grants;  ///< Until a flush, since its connection may be in use.
    Use lately{};                     ///< Since streams were last compared.
    Time opened_at{};                 ///< On the StallJudge's clock.
    unsigned age_ticks = 0;
    unsigned awaited_ticks = 0;  ///< In a row, in which it had chunks under way.
    Time first_chunk_due_since{};
    std::uint64_t wake_at_bytes = 1;
    bool trickles = false;  ///< Its first chunk is taking long.
    bool owes_receipt = false;
    bool to_flush = false;
    bool got_bytes = false;   ///< Since the last tick.
    bool is_stalled = false;  ///< A second stream is being tried.
    bool write_failed = false;
    bool retiring = false;  ///< It gets no more grants, since another is to have its place.
    bool is_slow = false;   ///< Far slower than a sibling, so a chunk on it would hold up its tile.
    bool is_early = false;  ///< It gets none before its `opened_at`.
    ListHook active{};
    ListHook spare{};

    [[nodiscard]] bool takes_grants() const {
      return !retiring && !is_early && chunks.size() < max_chunks_per_stream;
    }
  };

  struct Source {
    Rank rank = 0;
    std::uint64_t pulls = 0;
    SortedSet<Pull, &Pull::by_urgency> by_urgency;  ///< Those that are grantable.
    List<Pull, &Pull::by_age> by_age;               ///< The same ones.
    std::uint64_t missing_bytes = 0;
    absl::InlinedVector<PullStream*, 4> streams;
    Window::Share share;
    Duration least_round_trip = Duration::max();  ///< It outlasts the streams that measured it.
    std::uint64_t flows_wanted = 1;               ///< At its last grant.
    std::uint64_t last_grant = 0;
    std::uint64_t grants_by_urgency = 0;  ///< Since one went to its oldest message.
    Urgency urgency{};                    ///< Of its most urgent pull.
    std::uint64_t wanting_since = 0;      ///< Breaks ties. 0 while it has nothing to grant.
    StallTimer stall;
    Time owed_since = never;  ///< It has been wanted since, and no chunk has come.
    Time served_at = Time::min();
    RepairLimit repair;
    /// Until a checksum fails. The cause may be receives that overlap, and would then recur.
    bool trusts_buffers = true;
    bool has_moved = false;    ///< Since the last tick.
    Time dialled_at = never;   ///< When the dial under way was asked for.
    unsigned dial_ticks = 0;   ///< Since then.
    bool is_retrying = false;  ///< That dial is to take the place of a stream, and needs no room.
    Time rests_until{};        ///< From dials that keep failing at once.
    std::string last_fault;
    /// The fault of this stall that tells its cause best. An overtaken stream says more than the
    /// dials that fail after it.
    std::string explanation;
    bool gave_way = false;           ///< When it last asked for a stream.
    unsigned ticks_passed_over = 0;  ///< In a row, ready and with nothing granted.
    SetHook ready_by_urgency;
    SetHook ready_by_turn;
    ListHook awaiting_stream;

    [[nodiscard]] bool is_dialling() const { return dialled_at != never; }
    /// One that is granted or grantable, or null.
    [[nodiscard]] const Transfer* any_transfer() const;
    bool operator<(const Source& other) const {
      return std::tie(urgency, wanting_since) < std::tie(other.urgency, other.wanting_since);
    }
  };

  struct ByTurn {
    bool operator()(const Source& one, const Source& other) const {
      return one.last_grant < other.last_grant;
    }
  };
  using SourcesByTurn = boost::intrusive::multiset<
      Source, boost::intrusive::member_hook<Source, SetHook, &Source::ready_by_turn>,
      boost::intrusive::compare<ByTurn>, boost::intrusive::constant_time_size<false>>;

  // Messages and chunks.
  Source& source_of(Rank peer);
  void settle(Pull& pull);
  void reschedule(Source& source);
  void read_chunks(PullStream& stream);
  void take_chunk(PullStream& stream, Time now);

  // Streams.
  void open_streams(Source& source);
  [[nodiscard]] bool gives_way(const Source& source) const;
  [[nodiscard]] bool are_streams_awaited() const {
    return !awaiting_stream_.empty() || !giving_way_.empty();
  }
  /// With the `silence` of a stream, it is to take that one's place.
  void dial(Source& source, Duration silence = {});
  Source& end_dial(Rank peer);
  [[nodiscard]] Time next_attempt_at(const Source& source) const;
  void hand_out_streams();
  void rotate_streams();
  void retire(PullStream& stream);
  static void interleave_links(Source& source);
  static double best_speed_of(const Source& source);
  void compare_streams();
  void renew_a_lagging_stream();
  [[nodiscard]] std::uint64_t bytes_worth_waking_for(const PullStream& stream) const;
  [[nodiscard]] std::uint64_t wire_bytes_for(const PullStream& stream) const;
  void flush_later(PullStream& stream);
  bool flush(PullStream& stream, LoopIndex loop);
  void note_put_off(Source& source);
  [[nodiscard]] Time failed_at(const PullStream& stream) const;
  void note_fault(Source& source, const Fault& fault, std::string_view why);
  void fail(PullStream& stream, std::string_view why);
  void discard(PullStream& stream);
  void close(PullStream& stream);
  void examine(PullStream& stream);
  void examine(Source& source);

  // Grants.
  [[nodiscard]] bool may_have_more(const Source& source) const;
  Source* choose_source();
  Source* choose_starved();
  void retry_at_once(Source& source);
  void probe_if_passed_over(Source& source);
  void grant_chunk(Source& source, Pull& pull, std::uint64_t usual_bytes, Time now);
  [[nodiscard]] bool outranks_all_in_flight(const Pull& pull) const;
  [[nodiscard]] std::uint32_t rivals_of(const Source& source, Urgency urgency) const;
  PullStream& choose_stream(Source& source, Urgency urgency, std::uint64_t bytes);

  const Config& config_;
  BulkHost& host_;
  StallJudge& judge_;
  PageChecker pages_;
  bool trusts_pages_ = true;  ///< No read has met a bad or slow page yet.
  Window window_;
  Rounds rounds_;
  MoverDealer dealer_{config_.movers, MoverDealer::Way::in};
  std::map<Rank, Source> sources_;
  /// Sources with something to grant and a stream to grant it on.
  SortedSet<Source, &Source::ready_by_urgency> ready_by_urgency_;
  SourcesByTurn ready_by_turn_;                             ///< The same ones.
  List<Source, &Source::awaiting_stream> awaiting_stream_;  ///< Longest wait first.
  List<Source, &Source::awaiting_stream> giving_way_;       ///< They get one after those.
  std::uint64_t wanting_sources_ = 0;  ///< With something to grant, whether ready or not.
  std::uint64_t busy_sources_ = 0;     ///< With any pull.
  std::uint64_t wants_begun_ = 0;
  Table<Pull> pulls_;
  List<Pull, &Pull::resting> resting_;  ///< Until the next tick.
  std::map<Token, PullStream> streams_;
  std::deque<Token> to_flush_;
  List<PullStream, &PullStream::active> active_;  ///< Streams with chunks granted.
  List<PullStream, &PullStream::spare> spare_;    ///< Those with none granted, and none to come.
  std::size_t troubled_sources_ = 0;              ///< At the last tick.
  std::uint32_t dials_ = 0;
  unsigned ticks_since_renewal_ = 0;
  std::uint64_t grants_ = 0;
};

}  // namespace landfall::protocol

#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <vector>

#include "protocol/bulk/stream.hpp"
#include "protocol/bulk/striping.hpp"

namespace landfall::protocol {

/// The receiving half of Bulk. It grants chunks of matched messages from one window shared by all
/// senders, and reads them straight into the posted buffers. Nothing but what it granted on a
/// stream can arrive there, so repair is simple: close the stream and grant its chunks again.
class Puller {
 public:
  Puller(const Config& config, BulkHost& host)
      : config_(config), host_(host), window_(config.min_window_bytes), striping_(config.movers) {}

  void pull(const Transfer& transfer);
  void abort(const Operation& operation);
  void forget(Rank peer);

  void add_stream(Rank peer, std::unique_ptr<Connection> connection);
  /// A dial ended without a stream. An answer such as "busy" shows that the path works.
  void handle_dial_failed(Rank peer, bool answered);
  /// A dial was refused, reset, garbled or timed out, `took` after its socket was opened.
  void handle_dial_fault(Rank peer, Duration /*took*/, const std::string& /*why*/) {
    handle_dial_failed(peer, false);
  }
  /// A dial ended through no fault of the path: the peer is busy, or this node lacks a socket.
  void handle_dial_deferred(Rank peer) { handle_dial_failed(peer, true); }
  /// False if the token is not one of its streams.
  bool handle_socket(Token token, bool readable);
  void handle_tick();
  /// Grants what the window allows. Returns when to call it again, if nothing else happens.
  Time grant();

 private:
  struct Range {
    std::uint64_t offset;
    std::uint64_t size;
  };

  struct Pull : Transfer {
    absl::InlinedVector<Range, 1> ungranted{};
    std::uint64_t ungranted_bytes = 0;
    std::uint64_t missing_bytes = 0;
    SetHook by_urgency{};
    ListHook by_age{};

    [[nodiscard]] Urgency urgency() const {
      return {-std::int64_t{priority}, ungranted_bytes, operation->size};
    }
    bool operator<(const Pull& other) const { return urgency() < other.urgency(); }
  };

  struct PullStream : Stream {
    std::uint64_t outstanding_bytes = 0;
    ListHook active{};
    std::uint32_t chunks_reported = 0;
    std::uint64_t wake_at_bytes = 1;
    bool trickles = false;  ///< Its first chunk is taking long.
    bool to_flush = false;
  };

  struct Source {
    Rank rank = 0;
    SortedSet<Pull, &Pull::by_urgency> by_urgency;  ///< Those with bytes to grant.
    List<Pull, &Pull::by_age> by_age;               ///< The same ones.
    std::uint64_t missing_bytes = 0;
    absl::InlinedVector<PullStream*, 4> streams;
    Window::Share share;
    std::uint64_t last_grant = 0;
    std::uint64_t grants_by_urgency = 0;  ///< Since one went to its oldest message.
    unsigned ticks_without_headway = 0;
    bool got_bytes = false;       ///< Since the last tick.
    unsigned failed_streams = 0;  ///< In mid-chunk, since the last whole one.
    bool dialling = false;
    ListHook wanting;
  };

  Source& source_of(Rank peer);
  void queue(Pull& pull, Range range);
  void release_if_done(Pull& pull);
  void open_streams(Source& source);
  bool make_room_for_stream();
  Source* choose_source(bool longest_waiting);
  void grant_chunk(Source& source, Pull& pull, Time now);
  bool outranks_all_in_flight(const Pull& pull) const;
  PullStream& choose_stream(Source& source, Urgency urgency);
  [[nodiscard]] bool is_failing(const Source& source) const {
    return source.failed_streams > config_.movers + 1;
  }
  void check_headway(Source& source);
  void tune(PullStream& stream);
  void flush_later(PullStream& stream);
  void flush_streams();
  void read_chunks(PullStream& stream);
  bool take_chunk(PullStream& stream, Time now);
  void close(PullStream& stream);

  const Config& config_;
  BulkHost& host_;
  Window window_;
  std::map<Rank, Source> sources_;
  List<Source, &Source::wanting> wanting_;  ///< Sources with bytes to grant.
  absl::node_hash_map<const Operation*, Pull> pulls_;
  std::map<Token, PullStream> streams_;
  std::vector<Token> to_flush_;
  List<PullStream, &PullStream::active> active_;  ///< Streams with chunks granted.
  Striping striping_;
  std::uint32_t dials_ = 0;
  std::uint64_t grants_ = 0;
  bool short_of_streams_ = false;
};

}  // namespace landfall::protocol

#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "store/peers.hpp"
#include "store/relay/chunking.hpp"

namespace landfall::store {

/// The other half of the relays. It fetches other ranks' editions as their owners direct, checks
/// each relayed chunk against the owner's checksum, and feeds the chunks that it holds to whoever
/// asks.
class Downloads {
 public:
  struct Request {
    Edition edition;
    std::span<std::byte> buffer;
    /// Whatever touches the buffer holds a copy of this, which may be until after `drop`.
    std::shared_ptr<const void> memory;
    /// The buffer is the cache's, and will stay. Otherwise it is the program's.
    bool is_cached = false;
    std::int32_t priority = 0;
    /// Runs once, unless the edition is dropped first. `rejected` means that it was withdrawn.
    /// Success comes only in the step that received a message from the owner.
    Function<void(const Error&)> done;
  };

  Downloads(Host& host, Peers& peers) : host_(host), peers_(peers) {}

  /// An edition that has been started must be dropped before it is started again.
  void start(Request request);
  void raise_priority(const Edition& edition, std::int32_t priority);
  /// Stops fetching and feeding it.
  void drop(const Edition& edition);

  void handle(Rank source, const Pull& pull);
  void handle(Rank source, const Feed& feed);
  void handle(Rank source, const Hurry& hurry);
  void handle(Rank source, const Paging& paging);
  void handle(Rank source, const Verdict& verdict);
  void handle_loss(Rank rank, const Error& error);
  /// The channel has ended. Fails and drops every edition.
  void clear(const Error& error);

  [[nodiscard]] bool is_idle() const { return downloads_.empty(); }
  void add_to(StoreSnapshot& snapshot) const;

 private:
  /// The priority, negated, and the id.
  using Place = std::pair<std::int64_t, std::uint64_t>;
  /// The fetches from one owner into the cache.
  struct Line {
    std::map<Place, Edition> joined;
    std::map<Place, Edition> waiting;
  };
  struct Download : Request {
    std::uint64_t id = 0;
    Peers::Watch watch{};
    ChunkSet held = 0;
    Clock::time_point started_at{};
    Clock::time_point last_chunk_at{};
    absl::flat_hash_map<std::uint32_t, OperationId> receives{};  ///< Those under way, by chunk.
    bool is_paging = false;  ///< It has joined, and has given up its place in the line.

    [[nodiscard]] Place place() const { return {-std::int64_t{priority}, id}; }
    [[nodiscard]] unsigned chunks() const { return chunk_count(buffer.size(), is_cached); }
    [[nodiscard]] std::span<std::byte> chunk(unsigned index) const {
      return chunk_of(buffer, index, is_cached);
    }
  };

  /// Null unless that very fetch is under way.
  Download* find(const FetchName& fetch);
  void join(Download& download);
  void advance_line(Rank owner);
  /// Returns whether the owner had been told of it.
  bool leave_line(const Download& download);
  void watch_relay(OperationId receive, std::weak_ptr<const Pull> pending);
  [[nodiscard]] bool has_stalled(const Download& download) const;
  void handle_chunk(const Pull& pull, const Completion& done);
  void report(const Pull& pull, bool has_arrived);
  void finish(Download& download, const Error& error);
  void discard_chunk(const Pull& pull);

  Host& host_;
  Peers& peers_;
  std::map<Edition, Download> downloads_;
  std::map<Rank, Line> lines_;
  Clock::time_point last_chunk_at_{};  ///< Of any edition.
  std::uint64_t bytes_from_owners_ = 0;
  std::uint64_t bytes_from_relays_ = 0;
  std::uint64_t failed_relays_ = 0;
};

}  // namespace landfall::store

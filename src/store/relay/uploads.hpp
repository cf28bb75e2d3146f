#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "store/peers.hpp"
#include "store/relay/swarm.hpp"

namespace landfall::store {

/// The owner's half of the relays. It sends chunks of this rank's editions, takes their checksums,
/// and tells each rank that fetches one where to get its next chunk.
class Uploads {
 public:
  Uploads(Host& host, Peers& peers) : host_(host), peers_(peers) {}

  /// Each send and each checksum holds a copy of `block`, so its pin tells when the memory is free.
  void offer(std::uint64_t version, Pinned block) { offered_[version] = std::move(block); }
  /// The ranks that have joined may finish.
  void withdraw(std::uint64_t version);
  /// Empty if it has been withdrawn.
  [[nodiscard]] Pinned find(std::uint64_t version) const;
  [[nodiscard]] Edition edition_of(std::uint64_t version) const {
    return {version, peers_.self().rank, peers_.self().generation};
  }

  void handle(Rank source, const Join& join);
  void handle(Rank source, const Report& report);
  void handle(Rank source, const Urge& urge);
  void handle(Rank source, const Leave& leave);
  void handle_loss(Rank rank);
  /// The channel has ended.
  void clear();
  [[nodiscard]] bool is_idle() const {
    return offered_.empty() && uploads_.empty() && sending_.empty();
  }

 private:
  struct Fetcher {
    std::uint64_t id = 0;
    std::int32_t priority = 0;
    Peers::Watch watch;
    bool is_checked = false;         ///< For pages that are not in memory.
    std::shared_ptr<void> paging{};  ///< Set once it has been told of those.
  };
  /// An edition that some rank has joined.
  struct Upload {
    Edition edition;
    Pinned block;
    Swarm swarm;
    std::map<Rank, Fetcher> fetchers{};      ///< The members whose fetch is not over.
    std::vector<std::uint32_t> checksums{};  ///< Empty until there is somebody to relay to.
    std::int32_t priority = 0;               ///< Of its transfers.
    std::size_t checksums_due = 0;
    bool has_moved = true;  ///< Since the last look for stalls.
  };

  /// Null unless that very fetch is under way.
  Upload* upload_for(Rank rank, const FetchName& fetch);
  void take_checksums(Upload& upload);
  void remove_member(Upload& upload, Rank rank);
  /// Begins the transfers that have become possible. It may destroy `upload`.
  void advance(Upload& upload);
  void confirm(const Upload& upload, Rank rank);
  void follow_most_urgent(Upload& upload);
  void begin(Upload& upload, const Swarm::Transfer& transfer);
  void watch_for_stalls();
  void check_pages(Upload& upload);

  Host& host_;
  Peers& peers_;
  absl::flat_hash_map<std::uint64_t, Pinned> offered_;
  std::map<std::uint64_t, Upload> uploads_;
  std::set<std::uint64_t> active_;  ///< The versions that have fetchers.
  /// How many chunks of each version this rank is sending. None has an entry of 0.
  absl::flat_hash_map<std::uint64_t, unsigned> sending_;
  bool has_sent_a_chunk_ = false;                            ///< Since the last look for stalls.
  std::shared_ptr<void> paging_ = std::make_shared<char>();  ///< Counts the fetchers that hold it.
  bool is_timer_set_ = false;
};

}  // namespace landfall::store

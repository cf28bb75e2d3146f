#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "landfall/snapshot.hpp"
#include "store/cache.hpp"
#include "store/relay/downloads.hpp"
#include "store/relay/uploads.hpp"

namespace landfall::store {

/// This rank's gets. Each names one block or several, and goes through three stages:
///
///   1. It asks each block's owner, and waits for all the grants. They give editions and sizes.
///   2. It waits in line until the cache can pin all of its blocks at once.
///   3. It waits for those that are not whole yet, whose transfers it shares with other gets.
///
/// It succeeds only in a step that received a message from an owner. The transport delivers none
/// from a process that has been replaced, and so no cache or relay can deliver its blocks either.
class Gets {
 public:
  Gets(Host& host, Peers& peers, const Uploads& uploads, Downloads& downloads);

  void set_limits(const StoreOptions& options, std::shared_ptr<BlockPool> pool) {
    cache_.set_limits(options, std::move(pool));
  }

  /// `done` runs inside a step, and must not call the store. If `sent_ask` is not 0, the get has
  /// one block, for which the caller calls `send_first_ask`.
  void start(GetId id, std::span<const BlockName> blocks, std::int32_t priority,
             Store::GetAllCallback done, std::uint64_t sent_ask = 0);
  /// Any thread may call it, once the step that starts the get has been posted.
  void send_first_ask(Rank owner, const Ask& ask);
  void cancel(GetId id);
  /// They fail over several steps.
  void doom_all(const Error& error);
  /// The channel has ended, so there is no later step and no owner to tell.
  void handle_end(const Error& error);

  void handle(Rank source, const Grant& grant, std::span<const std::byte> payload);
  void handle(Rank source, const AskAgain& again);
  void handle_loss(Rank rank, const Error& error);

  [[nodiscard]] bool is_idle() const { return gets_.empty() && cache_.is_empty(); }
  void add_to(StoreSnapshot& snapshot) const;
  // As in `protocol::OtherWaits`.
  [[nodiscard]] std::vector<PendingOperation> oldest(std::size_t most) const;
  void add_awaited(std::set<Rank>& ranks, std::size_t most) const;
  [[nodiscard]] std::optional<std::chrono::milliseconds> quiet_for() const;

 private:
  static constexpr std::size_t most_parts_in_a_step = 1000;

  struct Part {
    BlockName name;
    std::uint64_t ask = 0;  ///< 0 once it is answered.
    Peers::Watch watch{};   ///< On the owner.
    Edition edition{};
    std::uint64_t size = 0;
    Pinned own{};  ///< The block, if this rank is its owner, once the get has room.
    Cache::Entry* pinned = nullptr;
  };
  /// Fails the gets that were started before it. They may wait some steps for their turn.
  struct Doom {
    std::uint64_t last_order = 0;
    Error error;
  };
  /// In the line: the priority, negated, and the id.
  using Place = std::pair<std::int64_t, GetId>;
  struct Get {
    GetId id;
    std::int32_t priority = 0;
    Store::GetAllCallback done;
    Clock::time_point posted_at;
    std::uint64_t order = 0;
    absl::InlinedVector<Part, 1> parts{};
    std::size_t ungranted = 0;
    std::size_t missing = 0;  ///< The parts that are pinned, and not whole yet.
    /// While it is in line: how many more bytes it would pin, at its last try.
    std::optional<std::uint64_t> need{};
  };
  /// The owner and the ask's id. Answers come in about that order.
  using AskName = std::pair<Rank, std::uint64_t>;
  using Share = std::pair<Edition, GetId>;
  struct ByOwner {
    bool operator()(const Share& a, const Share& b) const {
      return a.first.owner != b.first.owner ? a.first.owner < b.first.owner : a < b;
    }
  };
  struct Sharer {
    Get* get = nullptr;
    std::size_t parts = 0;  ///< That name the edition.
  };
  struct Demand {
    std::uint64_t total = 0;
    std::uint64_t unpinned = 0;
    std::uint64_t absent = 0;
  };

  static AskName ask_of(const Part& part) { return {part.name.owner, part.ask}; }
  [[nodiscard]] bool is_own(const Part& part) const {
    return part.name.owner == peers_.self().rank;
  }
  static Place place_of(const Get& get) { return {-std::int64_t{get.priority}, get.id}; }

  void ask(Get& get, std::uint64_t sent_ask = 0);
  [[nodiscard]] bool is_unanswered(Rank owner, const Ask& ask) const {
    return asks_.contains({owner, ask.id});
  }
  static auto bucket_name_of(const Part& part) {
    return std::tuple(part.name.owner, bucket_of(part.name.key), part.ask);
  }
  void repeat_later(Rank owner, const Ask& ask);
  void warn_later();
  void warn_of_old_gets();
  [[nodiscard]] bool awaits(const Get& get, const Part& part) const;
  [[nodiscard]] const Part& awaited_part(const Get& get) const;
  Cache::Entry* keep_small_block(const Edition& edition, std::span<const std::byte> bytes);

  [[nodiscard]] Demand demand_of(const Get& get);
  void admit(Get& get, bool has_heard_owner);
  bool reserve(Get& get, const Demand& demand);
  void fetch(Get& get, Part& part);
  bool pin_own_blocks(Get& get);
  void enter_line(Get& get, std::uint64_t need);
  void leave_line(Get& get);
  void review_line_later();
  void review_line();
  Get* next_that_may_fit();
  [[nodiscard]] std::vector<Sharer> gets_of(const Edition& edition) const;

  void handle_download(const Edition& edition, const Error& error);
  void unpin(Get& get);
  /// Takes back all that the get holds or waits for.
  void reset(Get& get);
  [[nodiscard]] bool has_lost_an_owner(const Get& get) const;
  void succeed(Get& get);
  void complete(Get& get, Completion result, std::vector<Pinned> blocks);
  [[nodiscard]] const Error* loss_of(const Get& get, const Part& part) const;
  [[nodiscard]] bool is_doomed(const Get& get) const;
  void begin_sweep();
  void sweep(std::size_t most_parts);
  void fail(Get& get, BlockName culprit, const Error& error);

  Host& host_;
  Peers& peers_;
  const Uploads& uploads_;
  Downloads& downloads_;
  std::map<GetId, Get> gets_;
  /// With the get and the index of its part.
  absl::btree_map<AskName, std::pair<Get*, std::size_t>> asks_;
  /// The same asks by owner, bucket and id. It is empty until an owner says `AskAgain`, since few
  /// ever do, and its order costs each get a cache miss.
  absl::btree_set<std::tuple<Rank, std::uint64_t, std::uint64_t>> asks_by_bucket_;
  /// The editions of the gets that have all their grants, but for those of lost owners.
  absl::btree_map<Share, Sharer, ByOwner> by_edition_;
  std::map<Rank, Doom> losses_;
  Doom closing_;
  std::optional<GetId> next_to_sweep_;
  bool must_sweep_again_ = false;  ///< A doom has come since the sweep began.
  std::size_t parts_ = 0;
  std::set<Place> line_;
  std::atomic<bool> has_line_ = false;
  absl::btree_set<std::pair<std::uint64_t, Place>> by_need_;
  std::uint64_t started_ = 0;
  std::optional<Clock::time_point> last_completed_at_;
  std::uint64_t sharers_visited_ = 0;
  bool is_failing_ = false;  ///< The sweep's last step failed gets, and another step follows.
  bool is_review_due_ = false;
  bool is_warning_due_ = false;
  Clock::time_point warned_until_{};  ///< The gets posted before it have had their warning.
  Cache cache_;
};

/// The result of a get that failed because of `cause`, which may be the error of a send or receive.
Completion failure_of_get(BlockName block, const Error& cause);

}  // namespace landfall::store

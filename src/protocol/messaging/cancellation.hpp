#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>
#include <vector>

#include "protocol/messaging/matcher.hpp"

namespace landfall::protocol {

/// Works out, in short steps, which receives a cancel takes along on a tag that has receives from
/// several sources.
///
/// Each receive that goes would leave its sources' messages to later ones, so those go too, and the
/// cancel spreads. It reaches a rank once, by the oldest receive that names it. It loses to an
/// obstacle, since messages may have passed the receives that wait to fail.
///
/// Between steps, receives may be posted or fail, but none on the tag may match.
class Cancellation {
 public:
  /// All that a cancel holds while it waits for its turn. Half a million may, and giving back much
  /// more memory than this at once takes the allocator over 10 ms.
  struct Request {
    std::uint64_t order;
    Matcher::QueueName queue;
    std::uint64_t last_order;  ///< Receives that are posted after it are spared.
  };

  Cancellation(Matcher& matcher, const Key& tag, const Request& request);

  /// May return the first receive of a queue to go, which the caller must pass to
  /// `Matcher::cancel_from`. They come oldest first.
  Operation* step();
  [[nodiscard]] bool is_done() const {
    return !is_indexing_ && reached_sets_.empty() && doomed_.empty();
  }
  [[nodiscard]] std::uint64_t last_order() const { return last_order_; }
  /// How many ranks the last step looked at.
  [[nodiscard]] std::size_t last_work() const { return last_work_; }

 private:
  /// Names a receive without pointing to it, since it may fail before its turn comes.
  struct Doomed {
    std::uint64_t order;
    Matcher::QueueName queue;

    bool operator<(const Doomed& other) const { return order > other.order; }
  };

  void index_next_set();
  /// Dooms the first receive in the queue that is newer than the latest to go.
  void reach(Matcher::QueueName queue);
  void spread_from(const Operation& receive);
  Operation* take_oldest();

  Matcher& matcher_;
  Key tag_;
  std::uint64_t last_order_;
  std::uint64_t reached_order_ = 0;  ///< Of the latest receive to go.
  std::priority_queue<Doomed> doomed_;
  std::vector<bool> is_reached_;  ///< For each rank. Empty until the first receive has gone.
  std::size_t last_work_ = 0;

  // The tag's sets that have newer receives, by id. To keep such an index all the time would make
  // every post pay for each of its sources.
  bool is_indexing_ = false;
  std::uint64_t indexed_through_ = 0;
  absl::flat_hash_map<Rank, std::vector<std::uint32_t>> sets_with_;
  std::vector<std::vector<std::uint32_t>> reached_sets_;  ///< Yet to be looked at. None is empty.
};

}  // namespace landfall::protocol

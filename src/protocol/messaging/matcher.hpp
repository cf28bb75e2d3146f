#pragma once

#include <map>
#include <memory>
#include <span>
#include <tuple>
#include <vector>
#include "protocol/base/shards.hpp"

#include "protocol/messaging/source_sets.hpp"

namespace landfall::protocol {

/// One tag from one set of sources.
struct SetBucket : TableEntry, ReceiveQueue {
  SetBucket() : ReceiveQueue(Kind::set_of_sources) {}

  SourceSet* set = nullptr;
  std::uint64_t first_order = 0;  ///< Of its oldest receive.
  std::uint64_t last_order = 0;   ///< Of its newest.
  SetHook by_age;
  SetHook by_newest;

  bool operator<(const SetBucket& other) const { return first_order < other.first_order; }
  struct ByNewest {
    bool operator()(const SetBucket& one, const SetBucket& other) const {
      return one.last_order < other.last_order;
    }
  };
};

/// One tag from all peers. Its own queue has the receives from any source.
struct TagBucket : TableEntry, ReceiveQueue {
  TagBucket() : ReceiveQueue(Kind::any_source) {}

  SortedSet<SetBucket, &SetBucket::by_age> sets;
  SortedSet<SetBucket, &SetBucket::by_newest, SetBucket::ByNewest> sets_by_newest;
  /// For each rank, an `order` below which no set takes from it. Only a long search makes this.
  std::unique_ptr<std::uint64_t[]> searched;
  /// Each sender's first arrival. Its next goes to the back, so senders are served in turn however
  /// much each has got into the budget.
  List<Arrival, &Arrival::by_tag> early;
  SetHook by_key;

  bool operator<(const TagBucket& other) const {
    return std::tie(key.channel, key.tag) < std::tie(other.key.channel, other.key.tag);
  }
};

/// Holds the unmatched receives and the early arrivals, and finds the oldest of one kind that fits
/// one of the other. No call takes longer for there being more of either, except that a sender
/// passes each distinct set of sources on its tag that leaves it out, once.
///
/// It never offers what is about to fail: a cancelled receive, one from a set that has an obstacle,
/// or an arrival that its sender has withdrawn or whose session is over.
class Matcher {
 public:
  /// One of a tag's queues. Unlike a pointer, it stays safe to use after the queue is gone.
  struct QueueName {
    ReceiveQueue::Kind kind;
    std::uint32_t number = 0;  ///< The source's rank, or the set's id.
  };

  Matcher(Peers& peers, Rank self, Shards& shards = Shards::none())
      : shards_(shards), peers_(peers), sets_(peers, self) {}

  [[nodiscard]] std::size_t job_size() const { return peers_.size(); }
  SourceSets& sets() { return sets_; }
  [[nodiscard]] const SourceSets& sets() const { return sets_; }
  PerSlice<Table<SourceBucket>>& source_buckets() { return by_source_; }
  SourceBucket* find(const Key& key) { return by_source_.of(key.peer).find(key); }
  SourceBucket& find_or_add(const Key& key) { return by_source_.of(key.peer).find_or_add(key); }
  void erase_if_unused(ReceiveQueue& queue);

  // Receives.

  ReceiveQueue& queue_for(const Operation& receive);
  /// Null for a queue with one source.
  SourceSet* set_of(ReceiveQueue& queue);
  void add(Operation& receive, ReceiveQueue& queue);
  /// A receive from one peer keeps its bucket, in which it is about to line up.
  void remove(Operation& receive);
  /// The queue whose first receive is the oldest that takes from `key.peer`, or null. A shard may
  /// ask only
  /// about a tag without wildcards.
  ReceiveQueue* receives_for(const Key& key);
  /// The queues on its tag that share a source with `receive`. Some may be empty.
  std::vector<ReceiveQueue*> queues_beside(const Operation& receive);

  // Cancelling.

  [[nodiscard]] static QueueName name_of(const ReceiveQueue& queue);
  /// Whether any receive on the tag takes from several sources.
  bool has_wildcards_on(const Key& tag);
  /// The oldest receive in the queue that is newer than `order`, or null.
  Operation* first_after(const Key& tag, QueueName queue, std::uint64_t order);
  /// Of the tag's sets whose newest receive is newer than `order`, the one where that is oldest.
  const SetBucket* next_set_by_newest(const Key& tag, std::uint64_t order);
  /// Moves `first`, and those behind it up to `last_order`, to their queue's `cancelled`.
  void cancel_from(Operation& first, std::uint64_t last_order);
  [[nodiscard]] static bool is_cancelled(const Operation& receive);

  // Arrivals.

  void add(std::unique_ptr<Arrival> arrival);
  std::unique_ptr<Arrival> remove(Arrival& arrival);
  /// The first arrival in line that a receive in `queue` would take, or null.
  Arrival* arrival_for(ReceiveQueue& queue);
  [[nodiscard]] bool is_void(const Arrival& arrival) const;
  /// The first arrival in line on the tag, void or not.
  Arrival* first_arrival_on(const Key& tag);
  /// The same, on the channel's lowest tag from `tag` on that has any.
  Arrival* first_arrival_from(const Key& tag);

 private:
  std::uint32_t& wildcards_like(Tag tag, ChannelId channel);
  void line_up(Arrival& arrival);
  using Place = std::pair<const ReceiveQueue*, std::uint64_t>;  ///< With a receive's `order`.

  Operation* first_after(ReceiveQueue& queue, std::uint64_t order);
  SetBucket* first_set_with(Rank rank, TagBucket& tag);
  Arrival* first_arrival_in(SourceBucket* bucket) const;
  void note_new_front(ReceiveQueue& queue);
  void note_new_back(ReceiveQueue& queue);

  Shards& shards_;
  Peers& peers_;
  SourceSets sets_;
  SortedSet<TagBucket, &TagBucket::by_key> tags_with_arrivals_;
  PerSlice<Table<SourceBucket>> by_source_{shards_};
  Table<TagBucket> by_tag_;
  Table<SetBucket> by_set_;
  /// One receive in about a thousand, so that a search of a deep queue walks only that far.
  std::map<Place, Operation*> landmarks_;
  std::uint64_t wildcards_ = 0;
  /// By a hash of their tags, so that shards need no lock to rule them out.
  std::array<std::uint32_t, 256> wildcards_by_hash_{};
  std::uint64_t arrivals_ = 0;
};

}  // namespace landfall::protocol

#include "protocol/messaging/matcher.hpp"

#include <cassert>

namespace landfall::protocol {
namespace {

using Kind = ReceiveQueue::Kind;

constexpr std::size_t long_search = 32;
constexpr std::uint64_t landmark_spacing = 1024;

Key tag_of(const Key& key) { return {key.tag, key.channel}; }

bool is_landmark(const Operation& receive) {
  return (receive.sequence + 1) % landmark_spacing == 0;
}

ReceiveQueue* older_of(ReceiveQueue* one, ReceiveQueue* other) {
  if (one == nullptr || other == nullptr) return one == nullptr ? other : one;
  return one->posted.front().order < other->posted.front().order ? one : other;
}

}  // namespace

void Matcher::erase_if_unused(ReceiveQueue& queue) {
  if (queue.has_receives()) return;
  if (queue.kind == Kind::one_source) {
    auto& bucket = static_cast<SourceBucket&>(queue);
    if (bucket.early.empty() && bucket.matched.empty() && !bucket.failing)
      by_source_.of(bucket.key.peer).erase(bucket);
  } else if (queue.kind == Kind::any_source) {
    auto& bucket = static_cast<TagBucket&>(queue);
    if (bucket.early.empty() && bucket.sets.empty()) by_tag_.erase(bucket);
  } else {
    auto& bucket = static_cast<SetBucket&>(queue);
    sets_.release(*std::exchange(bucket.set, nullptr));
    by_set_.erase(bucket);
  }
}

ReceiveQueue& Matcher::queue_for(const Operation& receive) {
  if (receive.names_one_peer()) return find_or_add({receive.tag, receive.channel, receive.peer()});
  if (receive.sources.is_any() && !receive.needs_all) {
    return by_tag_.find_or_add({receive.tag, receive.channel});
  }
  SourceSet& set = sets_.acquire(receive.sources, receive.needs_all);
  SetBucket& bucket = by_set_.find_or_add({receive.tag, receive.channel, set.id});
  if (std::exchange(bucket.set, &set) != nullptr) sets_.release(set);
  return bucket;
}

SourceSet* Matcher::set_of(ReceiveQueue& queue) {
  if (queue.kind == Kind::one_source) return nullptr;
  return queue.kind == Kind::any_source ? &sets_.any() : static_cast<SetBucket&>(queue).set;
}

void Matcher::add(Operation& receive, ReceiveQueue& queue) {
  const bool is_first = queue.posted.empty();
  receive.sequence = is_first ? 0 : queue.posted.back().sequence + 1;
  receive.posted_in = &queue;
  queue.posted.push_back(receive);
  if (is_landmark(receive)) {
    const Shards::Guard guard(shards_);
    landmarks_.emplace(Place{&queue, receive.order}, &receive);
  }
  if (SourceSet* const set = set_of(queue)) {
    set->receives.push_back(receive);
    ++wildcards_;
    ++wildcards_like(receive.tag, receive.channel);
    if (is_first) note_new_front(queue);
    note_new_back(queue);
  } else {
    receive.bucket = &static_cast<SourceBucket&>(queue);
  }
}

void Matcher::remove(Operation& receive) {
  ReceiveQueue& queue = *std::exchange(receive.posted_in, nullptr);
  receive.by_tag.unlink();
  if (is_landmark(receive)) {
    const Shards::Guard guard(shards_);
    landmarks_.erase({&queue, receive.order});
  }
  note_new_front(queue);
  if (queue.kind == Kind::one_source) return;
  receive.by_peer.unlink();
  --wildcards_;
  --wildcards_like(receive.tag, receive.channel);
  erase_if_unused(queue);
}

void Matcher::note_new_front(ReceiveQueue& queue) {
  if (queue.posted.empty()) queue.want.reset();
  if (queue.kind != Kind::set_of_sources) return;
  auto& bucket = static_cast<SetBucket&>(queue);
  TagBucket& tag = by_tag_.find_or_add(tag_of(bucket.key));
  bucket.by_age.unlink();
  if (queue.posted.empty()) {
    bucket.by_newest.unlink();
    if (tag.sets.empty()) tag.searched.reset();
    return erase_if_unused(tag);
  }
  bucket.first_order = queue.posted.front().order;
  tag.sets.insert(bucket);
}

void Matcher::note_new_back(ReceiveQueue& queue) {
  if (queue.kind != Kind::set_of_sources || queue.posted.empty()) return;
  auto& bucket = static_cast<SetBucket&>(queue);
  bucket.by_newest.unlink();
  bucket.last_order = queue.posted.back().order;
  auto& sets = by_tag_.find(tag_of(bucket.key))->sets_by_newest;
  sets.insert(sets.end(), bucket);
}

ReceiveQueue* Matcher::receives_for(const Key& key) {
  ReceiveQueue* oldest = find(key);
  if (oldest != nullptr && oldest->posted.empty()) oldest = nullptr;
  TagBucket* const tag =
      wildcards_ == 0 || shards_.are_lent() ? nullptr : by_tag_.find(tag_of(key));
  if (tag == nullptr) return oldest;
  if (!tag->posted.empty() && !sets_.obstacle_to(sets_.any()).cause) oldest = older_of(oldest, tag);
  return older_of(oldest, first_set_with(key.peer, *tag));
}

SetBucket* Matcher::first_set_with(Rank rank, TagBucket& tag) {
  if (tag.sets.empty() || !sets_.is_in_a_set(rank)) return nullptr;
  const auto is_before = [](const SetBucket& bucket, std::uint64_t order) {
    return bucket.first_order < order;
  };
  auto next = tag.searched ? tag.sets.lower_bound(tag.searched[rank], is_before) : tag.sets.begin();
  for (std::size_t passed = 0; next != tag.sets.end(); ++next) {
    if (next->set->sources.contains(rank) && !sets_.obstacle_to(*next->set).cause) return &*next;
    if (++passed == long_search && !tag.searched) {
      tag.searched = std::make_unique<std::uint64_t[]>(peers_.size());
    }
    if (tag.searched) tag.searched[rank] = next->first_order + 1;
  }
  return nullptr;
}

std::vector<ReceiveQueue*> Matcher::queues_beside(const Operation& receive) {
  const Sources& sources = receive.sources;
  std::vector<ReceiveQueue*> queues;
  for (Rank i = 0; i < (sources.is_any() ? peers_.size() : sources.ranks().size()); ++i) {
    const Rank rank = sources.is_any() ? i : sources.ranks()[i];
    if (SourceBucket* const own = find({receive.tag, receive.channel, rank})) queues.push_back(own);
  }
  TagBucket* const wildcards = by_tag_.find({receive.tag, receive.channel});
  if (wildcards == nullptr) return queues;
  queues.push_back(wildcards);
  const auto is_shared = [&sources](Rank rank) { return sources.contains(rank); };
  for (SetBucket& bucket : wildcards->sets) {
    if (std::ranges::any_of(bucket.set->sources.ranks(), is_shared)) queues.push_back(&bucket);
  }
  return queues;
}

Matcher::QueueName Matcher::name_of(const ReceiveQueue& queue) {
  if (queue.kind == Kind::any_source) return {queue.kind};
  return {queue.kind, queue.kind == Kind::one_source
                          ? static_cast<const SourceBucket&>(queue).key.peer
                          : static_cast<const SetBucket&>(queue).key.peer};
}

std::uint32_t& Matcher::wildcards_like(Tag tag, ChannelId channel) {
  constexpr std::uint64_t odd = 0x9E3779B97F4A7C15;
  return wildcards_by_hash_[((tag + channel * odd) * odd) >> 56];
}

bool Matcher::has_wildcards_on(const Key& tag) {
  if (wildcards_like(tag.tag, tag.channel) == 0) return false;
  const Shards::Guard guard(shards_);
  const TagBucket* const bucket = by_tag_.find(tag);
  return bucket != nullptr && (!bucket->posted.empty() || !bucket->sets.empty());
}

const SetBucket* Matcher::next_set_by_newest(const Key& tag, std::uint64_t order) {
  TagBucket* const bucket = by_tag_.find(tag);
  if (bucket == nullptr) return nullptr;
  const auto is_older = [](const SetBucket& set, std::uint64_t than) {
    return set.last_order <= than;
  };
  const auto next = bucket->sets_by_newest.lower_bound(order, is_older);
  return next == bucket->sets_by_newest.end() ? nullptr : &*next;
}

Operation* Matcher::first_after(const Key& tag, QueueName queue, std::uint64_t order) {
  const Key key{tag.tag, tag.channel, queue.number};
  ReceiveQueue* found = nullptr;
  if (queue.kind == Kind::one_source) found = find(key);
  if (queue.kind == Kind::any_source) found = by_tag_.find(key);
  if (queue.kind == Kind::set_of_sources) found = by_set_.find(key);
  return found == nullptr ? nullptr : first_after(*found, order);
}

Operation* Matcher::first_after(ReceiveQueue& queue, std::uint64_t order) {
  TagList& receives = queue.posted;
  if (receives.empty() || receives.back().order <= order) return nullptr;
  if (receives.front().order > order) return &receives.front();
  const auto landmark = landmarks_.upper_bound({&queue, order});
  const bool has_one = landmark != landmarks_.end() && landmark->first.first == &queue;
  auto first = receives.iterator_to(has_one ? *landmark->second : receives.back());
  while (std::prev(first)->order > order) --first;
  return &*first;
}

void Matcher::cancel_from(Operation& first, std::uint64_t last_order) {
  assert(!is_cancelled(first));
  ReceiveQueue& queue = *first.posted_in;
  if (!queue.cancelled) queue.cancelled = std::make_unique<ReceiveQueue::Cancelled>();
  auto& [receives, ranges] = *queue.cancelled;
  Operation* const spared = first_after(queue, last_order);
  receives.splice(receives.end(), queue.posted, queue.posted.iterator_to(first),
                  spared == nullptr ? queue.posted.end() : queue.posted.iterator_to(*spared));
  landmarks_.erase(landmarks_.lower_bound({&queue, first.order}),
                   landmarks_.upper_bound({&queue, last_order}));
  while (!ranges.empty() && ranges.back().first > first.order) ranges.pop_back();
  ranges.emplace_back(first.order, last_order);
  note_new_front(queue);
  note_new_back(queue);
}

bool Matcher::is_cancelled(const Operation& receive) {
  if (receive.posted_in == nullptr || !receive.posted_in->cancelled) return false;
  const auto& ranges = receive.posted_in->cancelled->ranges;
  const auto found = std::ranges::partition_point(
      ranges, [&](const auto& range) { return range.second < receive.order; });
  return found != ranges.end() && found->first <= receive.order;
}

void Matcher::add(std::unique_ptr<Arrival> arrival) {
  Arrival& held = *arrival.release();  // Its lists own it.
  const Key& key = held.envelope.key;
  held.bucket = &find_or_add(key);
  held.tag = &by_tag_.find_or_add(tag_of(key));
  if (held.tag->early.empty()) tags_with_arrivals_.insert(tags_with_arrivals_.end(), *held.tag);
  if (held.bucket->early.empty()) line_up(held);
  held.bucket->early.push_back(held);
  peers_[key.peer].in.arrivals.push_back(held);
}

void Matcher::line_up(Arrival& arrival) {
  arrival.order = ++arrivals_;
  arrival.tag->early.push_back(arrival);
}

std::unique_ptr<Arrival> Matcher::remove(Arrival& arrival) {
  arrival.by_source.unlink();
  arrival.by_peer.unlink();
  SourceBucket& bucket = *arrival.bucket;
  if (arrival.by_tag.is_linked() && !bucket.early.empty()) line_up(bucket.early.front());
  arrival.by_tag.unlink();
  if (bucket.early.empty() || bucket.early.back().envelope.sequence < bucket.withdrawn_from) {
    bucket.withdrawn_from = SourceBucket::none;
  }
  if (arrival.tag->early.empty()) arrival.tag->by_key.unlink();
  erase_if_unused(bucket);
  erase_if_unused(*arrival.tag);
  return std::unique_ptr<Arrival>(&arrival);
}

bool Matcher::is_void(const Arrival& arrival) const {
  return arrival.envelope.sequence >= arrival.bucket->withdrawn_from ||
         !peers_.is_live(arrival.envelope.key.peer);
}

Arrival* Matcher::first_arrival_in(SourceBucket* bucket) const {
  if (bucket == nullptr || bucket->early.empty() || is_void(bucket->early.front())) return nullptr;
  return &bucket->early.front();
}

Arrival* Matcher::arrival_for(ReceiveQueue& queue) {
  // An earlier receive in the queue would have taken it.
  if (!queue.posted.empty()) return nullptr;
  if (queue.kind == Kind::one_source) return first_arrival_in(&static_cast<SourceBucket&>(queue));
  if (tags_with_arrivals_.empty()) return nullptr;

  TagBucket* const tag = queue.kind == Kind::any_source
                             ? &static_cast<TagBucket&>(queue)
                             : by_tag_.find(tag_of(static_cast<SetBucket&>(queue).key));
  if (tag == nullptr) return nullptr;
  // Walking the tag's arrivals usually ends at the first. It stops once asking each source is less.
  const Sources& sources = set_of(queue)->sources;
  const std::size_t count = sources.is_any() ? peers_.size() : sources.ranks().size();
  auto next = tag->early.begin();
  for (std::size_t i = 0; i < count; ++i, ++next) {
    if (next == tag->early.end()) return nullptr;
    if (sources.contains(next->envelope.key.peer) && !is_void(*next)) return &*next;
  }
  Arrival* oldest = nullptr;
  for (Rank i = 0; i < count; ++i) {
    const Rank rank = sources.is_any() ? i : sources.ranks()[i];
    Arrival* const first = first_arrival_in(find({tag->key.tag, tag->key.channel, rank}));
    if (first != nullptr && (oldest == nullptr || first->order < oldest->order)) oldest = first;
  }
  return oldest;
}

Arrival* Matcher::first_arrival_on(const Key& tag) {
  TagBucket* const bucket = tags_with_arrivals_.empty() ? nullptr : by_tag_.find(tag_of(tag));
  return bucket == nullptr || bucket->early.empty() ? nullptr : &bucket->early.front();
}

Arrival* Matcher::first_arrival_from(const Key& tag) {
  const auto is_before = [](const TagBucket& bucket, const Key& key) {
    return std::tie(bucket.key.channel, bucket.key.tag) < std::tie(key.channel, key.tag);
  };
  const auto found = tags_with_arrivals_.lower_bound(tag, is_before);
  if (found == tags_with_arrivals_.end() || found->key.channel != tag.channel) return nullptr;
  return &found->early.front();
}

}  // namespace landfall::protocol

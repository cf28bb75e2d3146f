#include "protocol/messaging/cancellation.hpp"

namespace landfall::protocol {

namespace {

using Kind = ReceiveQueue::Kind;

}  // namespace

Cancellation::Cancellation(Matcher& matcher, const Key& tag, const Request& request)
    : matcher_(matcher), tag_(tag), last_order_(request.last_order) {
  doomed_.push({request.order, request.queue});
}

Operation* Cancellation::step() {
  last_work_ = 0;
  if (is_indexing_) {
    index_next_set();
  } else if (!reached_sets_.empty()) {
    std::vector<std::uint32_t>& sets = reached_sets_.back();
    reach({Kind::set_of_sources, sets.back()});
    sets.pop_back();
    if (sets.empty()) reached_sets_.pop_back();
  } else {
    return take_oldest();
  }
  return nullptr;
}

void Cancellation::index_next_set() {
  const SetBucket* const bucket = matcher_.next_set_by_newest(tag_, indexed_through_);
  is_indexing_ = bucket != nullptr;
  if (bucket == nullptr) return;
  indexed_through_ = bucket->last_order;
  const SourceSet& set = *bucket->set;
  last_work_ = set.sources.ranks().size();
  if (set.sources.is_any() ||
      std::ranges::any_of(set.sources.ranks(), [this](Rank rank) { return is_reached_[rank]; })) {
    return reach({Kind::set_of_sources, set.id});
  }
  for (const Rank rank : set.sources.ranks()) sets_with_[rank].push_back(set.id);
}

void Cancellation::reach(Matcher::QueueName queue) {
  const Operation* const later = matcher_.first_after(tag_, queue, reached_order_);
  if (later != nullptr && later->order <= last_order_) doomed_.push({later->order, queue});
}

Operation* Cancellation::take_oldest() {
  const Doomed oldest = doomed_.top();
  doomed_.pop();
  Operation* const receive = matcher_.first_after(tag_, oldest.queue, oldest.order - 1);
  if (receive == nullptr || receive->order != oldest.order) return nullptr;
  // No message passes a collective's guard, and one that lingers would make `close` revoke.
  SourceSet* const set = matcher_.set_of(*receive->posted_in);
  if (set != nullptr && !receive->is_guard && matcher_.sets().obstacle_to(*set).cause)
    return nullptr;
  spread_from(*receive);
  return receive;
}

void Cancellation::spread_from(const Operation& receive) {
  reached_order_ = receive.order;
  if (is_reached_.empty()) {
    is_reached_.resize(matcher_.job_size());
    reach({Kind::any_source});
  }
  const Sources& sources = receive.sources;
  last_work_ = sources.is_any() ? matcher_.job_size() : sources.ranks().size();
  for (Rank i = 0; i < last_work_; ++i) {
    const Rank rank = sources.is_any() ? i : sources.ranks()[i];
    if (is_reached_[rank]) continue;
    is_reached_[rank] = true;
    reach({Kind::one_source, rank});
    if (auto sets = sets_with_.extract(rank)) reached_sets_.push_back(std::move(sets.mapped()));
    if (indexed_through_ == 0 && matcher_.sets().is_in_a_set(rank)) {
      is_indexing_ = true;
      indexed_through_ = receive.order;
    }
  }
}

}  // namespace landfall::protocol

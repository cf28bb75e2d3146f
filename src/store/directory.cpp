#include "store/directory.hpp"

namespace landfall::store {

void Directory::publish(BlockKey key, std::uint64_t version, Pinned block) {
  const Published& published = published_[key] = {version, block};
  uploads_.offer(version, std::move(block));
  for (auto next = waiting_.lower_bound({key, 0, 0});
       next != waiting_.end() && std::get<0>(next->first) == key; next = waiting_.erase(next)) {
    grant(std::get<1>(next->first),
          {.id = std::get<2>(next->first), .key = key, .priority = next->second}, published);
  }
  const auto bucket = static_cast<std::uint16_t>(bucket_of(key));
  for (auto next = overflow_.begin(); next != overflow_.end();) {
    auto& [rank, buckets] = *next;
    const bool may_want_it = buckets.test(bucket);
    if (may_want_it) peers_.ask_again_in_turn(rank, bucket);
    next = may_want_it && buckets.reset(bucket).none() ? overflow_.erase(next) : std::next(next);
  }
}

void Directory::withdraw(BlockKey key) {
  if (const auto entry = published_.extract(key)) uploads_.withdraw(entry.mapped().version);
}

void Directory::withdraw_all() {
  for (const auto& [key, each] : std::exchange(published_, {})) uploads_.withdraw(each.version);
}

void Directory::handle(Rank source, const Ask& ask) {
  if (const auto found = published_.find(ask.key); found != published_.end()) {
    grant(source, ask, found->second);
  } else if (waiting_.size() + peers_.waiting_grants() < max_waiting_) {
    // A publish turns these into grants, whatever the windows, so the two share one limit.
    waiting_.try_emplace({ask.key, source, ask.id}, ask.priority);
  } else {
    overflow_[source].set(bucket_of(ask.key));
  }
}

void Directory::grant(Rank rank, const Ask& ask, const Published& published) {
  const auto& [version, block] = published;
  const Grant grant{ask.id, ask.key, uploads_.edition_of(version), block.size()};
  const bool is_inline = block.size() <= max_inline_bytes && rank != peers_.self().rank;
  peers_.grant_in_turn(rank, ask.priority, grant, is_inline ? block : Pinned());
}

void Directory::add_to(StoreSnapshot& snapshot) const {
  snapshot.published_blocks = published_.size();
  snapshot.waiting_gets = waiting_.size();
}

}  // namespace landfall::store

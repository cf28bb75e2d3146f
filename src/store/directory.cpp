#include "store/directory.hpp"

namespace landfall::store {

void Directory::publish(BlockKey key, std::uint64_t version, Pinned block) {
  versions_.emplace(key, version);
  uploads_.offer(version, std::move(block));
  for (auto next = waiting_.lower_bound({key, 0, 0});
       next != waiting_.end() && std::get<0>(next->first) == key; next = waiting_.erase(next)) {
    grant(std::get<1>(next->first),
          {.id = std::get<2>(next->first), .key = key, .priority = next->second}, version);
  }
  const std::uint64_t bucket = bucket_of(key);
  for (auto next = overflow_.begin(); next != overflow_.end();) {
    auto& [rank, buckets] = *next;
    const bool may_want_it = buckets.test(bucket);
    if (may_want_it) peers_.tell(rank, AskAgain{bucket});
    next = may_want_it && buckets.reset(bucket).none() ? overflow_.erase(next) : std::next(next);
  }
}

void Directory::withdraw(BlockKey key) {
  if (const auto entry = versions_.extract(key)) uploads_.withdraw(entry.mapped());
}

void Directory::withdraw_all() {
  for (const auto& [key, version] : std::exchange(versions_, {})) uploads_.withdraw(version);
}

void Directory::handle(Rank source, const Ask& ask) {
  if (const auto found = versions_.find(ask.key); found != versions_.end()) {
    grant(source, ask, found->second);
  } else if (waiting_.size() < max_waiting_) {
    waiting_.try_emplace({ask.key, source, ask.id}, ask.priority);
  } else {
    overflow_[source].set(bucket_of(ask.key));
  }
}

void Directory::grant(Rank rank, const Ask& ask, std::uint64_t version) {
  Pinned block = uploads_.find(version);
  const Grant grant{ask.id, ask.key, uploads_.edition_of(version), block.size()};
  const bool is_inline = block.size() <= max_inline_bytes && rank != peers_.self().rank;
  peers_.tell_in_turn(rank, ask.priority, {grant, is_inline ? std::move(block) : Pinned()});
}

void Directory::add_to(StoreSnapshot& snapshot) const {
  snapshot.published_blocks = versions_.size();
  snapshot.waiting_gets = waiting_.size();
}

}  // namespace landfall::store

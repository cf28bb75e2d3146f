#include "protocol/messaging/lookahead.hpp"

#include <absl/container/inlined_vector.h>

#include <typeinfo>

#include "protocol/base/prefetch.hpp"

namespace landfall::protocol {
namespace {

template <typename T>
using Group = absl::InlinedVector<T, Lookahead::group_size>;

/// Leaving a list writes to both neighbours.
void prefetch_neighbours(const Operation& operation) {
  for (const ListHook* hook : {&operation.by_age, &operation.by_peer}) {
    prefetch_line(hook->this_ptr()->prev_);
    prefetch_line(hook->this_ptr()->next_);
  }
}

/// Only the ends, which finds the pages. The copy itself streams through the rest.
void prefetch_buffer(const Operation& operation) {
  if (operation.pieces.empty() || operation.pieces.front().empty()) return;
  __builtin_prefetch(&operation.pieces.front().front());
  __builtin_prefetch(&operation.pieces.front().back());
}

Key key_of(const Operation& operation) {
  return {operation.tag, operation.channel, operation.peer()};
}

}  // namespace

void Lookahead::prepare_for_frames(Rank peer, std::span<const std::byte> bytes) {
  using enum wire::FrameType;
  Group<Key> keys;
  Group<std::uint64_t> ids;
  for (std::size_t n = 0; n < group_size && bytes.size() >= sizeof(wire::Frame); ++n) {
    const auto frame = wire::load<wire::Frame>(bytes);
    if (frame.type == eager || frame.type == announce || frame.type == bundled)
      keys.push_back({frame.tag, frame.channel, peer});
    if (frame.type == confirm) ids.push_back(frame.id);
    bytes = bytes.subspan(std::clamp(wire::frame_length(bytes), sizeof frame, bytes.size()));
  }
  // A lone frame has nothing to overlap with.
  if (keys.size() + ids.size() < 2) return;
  for (const std::uint64_t id : ids) Operation::prefetch_slot(id);
  prepare_for_messages(keys);
  prepare_for_confirms(ids);
}

void Lookahead::prepare_for_messages(std::span<const Key> keys) {
  for (const Key& key : keys) receives_.prefetch_bucket(key);
  for (const Key& key : keys) receives_.prefetch_entry(key);
  for (const Key& key : keys) receives_.prefetch_second_entry(key);
  Group<const Operation*> receives;
  for (const Key& key : keys) {
    const SourceBucket* const bucket = receives_.find(key);
    if (bucket == nullptr || bucket->posted.empty()) continue;
    receives.push_back(&bucket->posted.front());
    Operation::prefetch_slot(*receives.back());
  }
  for (const Operation* receive : receives) {
    prefetch_buffer(*receive);
    prefetch_neighbours(*receive);
  }
}

void Lookahead::prepare_for_confirms(std::span<const std::uint64_t> ids) {
  for (const std::uint64_t id : ids) {
    const Operation* const send = ledger_.find(id);
    if (send == nullptr || send->queue == nullptr) continue;
    prefetch(send->queue);
    if (send->bundle != nullptr) continue;
    sends_.prefetch_bucket(key_of(*send));
    prefetch_neighbours(*send);
  }
}

void Lookahead::prepare_for_posts(const Job& first) {
  if (first.next == nullptr) return;
  Group<const Operation*> posts;
  const Job* job = &first;
  for (std::size_t n = 0; n < group_size && job != nullptr; ++n, job = job->next) {
    if (typeid(*job) != typeid(Operation)) continue;
    posts.push_back(static_cast<const Operation*>(job));
    Operation::prefetch_slot(*posts.back());
  }
  const auto visit_tables = [&](const auto& visit) {
    for (const Operation* post : posts) {
      if (!post->names_one_peer()) continue;
      post->kind == Operation::Kind::send ? visit(sends_, key_of(*post))
                                          : visit(receives_, key_of(*post));
    }
  };
  visit_tables([](auto& table, const Key& key) { table.prefetch_bucket(key); });
  visit_tables([](auto& table, const Key& key) { table.prefetch_entry(key); });
  visit_tables([](auto& table, const Key& key) { table.prefetch_second_entry(key); });
}

void Lookahead::prepare_for_release(const Bundle& bundle) {
  const auto visit = [&](const auto& step) {
    for (const Operation* member : bundle.members) {
      if (member != nullptr) step(*member);
    }
  };
  const auto prepare = [&](auto& table, auto entry) {
    visit([](const Operation& member) { Operation::prefetch_slot(member); });
    visit([&](const Operation& member) {
      if (member.*entry != nullptr) prefetch(member.*entry);
      table.prefetch_bucket(key_of(member));
      prefetch_neighbours(member);
    });
    visit([&](const Operation& member) { table.prefetch_entry(key_of(member)); });
    visit([&](const Operation& member) { table.prefetch_second_entry(key_of(member)); });
  };
  bundle.whole.kind == Operation::Kind::send ? prepare(sends_, &Operation::queue)
                                             : prepare(receives_, &Operation::bucket);
}

}  // namespace landfall::protocol

#include "checkpoint/group.hpp"

#include <array>
#include <cstring>

#include "checkpoint/failure.hpp"
#include "checkpoint/image.hpp"
#include "checkpoint/posts.hpp"
#include "node/inner_posts.hpp"
#include "os/proc_file.hpp"

namespace landfall::checkpoint {
namespace {

struct Verdict {
  ErrorCode code = ErrorCode::ok;
  std::array<char, 1023> message{};
};

}  // namespace

std::uint64_t this_kernel() {
  std::uint64_t hash = 0;
  os::for_each_line("/proc/sys/kernel/random/boot_id", [&](const char* line) {
    hash = crc64(std::as_bytes(std::span(line, std::strlen(line))));
    return false;
  });
  return hash | 1U;
}

Group::Group(View view, Waiter waiter)
    : view_(std::move(view)),
      waiter_(std::move(waiter)),
      seat_(std::ranges::lower_bound(view_.members(), view_.channel().rank()) -
            view_.members().begin()),
      collectives_(std::make_shared<Collectives>(
          view_.channel(collectives_channel),
          Sources::of({view_.members().begin(), view_.members().end()}))),
      store_(std::make_shared<Store>(view_.channel(store_channel),
                                     StoreOptions{.cache_bytes = UINT64_MAX, .unpinned_bytes = 0})),
      sites_(gather_sites()),
      hosts_(sites_) {
  waiter_.watch(view_, view_.channel(collectives_channel));
}

Group Group::aside(Lane lane) const {
  Group other = *this;
  other.lane_ = lane;
  other.collectives_ = nullptr;
  other.store_ = nullptr;
  return other;
}

void Group::reduce_bytes(std::shared_ptr<void> memory, MutableBuffer values, Combiner combiner) {
  if (!collectives_) return reduce_aside(std::move(memory), values.bytes(), std::move(combiner));
  combiner.at_once = true;
  waiter_.await([&](Callback done) {
    const std::thread::id sleeper = done.sleeper();
    auto then = [memory, done = std::move(done)](Completion end) mutable { done(std::move(end)); };
    collectives_->allreduce_bytes(values, std::move(combiner),
                                  detail::Waking(sleeper, std::move(then)));
  });
}

/// Up a binomial tree, in the order of the seats, and down again.
void Group::reduce_aside(std::shared_ptr<void> memory, std::span<std::byte> values,
                         Combiner combiner) {
  const auto both = std::make_shared<std::pair<std::shared_ptr<void>, FreshMemory>>(
      std::move(memory), fresh_memory(values.size()));
  const std::span<std::byte> higher = both->second.bytes;
  Posts posts(*this, both);
  Seat reach = 1;
  std::vector<Rank> children;
  for (; (seat_ & reach) == 0 && reach < view_.members().size(); reach *= 2) {
    if (seat_ + reach >= view_.members().size()) continue;
    posts.receive(children.emplace_back(rank_at(seat_ + reach)), Posts::reduce_tag, higher);
    posts.await();
    combiner.combine(values.data(), higher.data(), values.size() / combiner.element_bytes);
  }
  if (seat_ > 0) {
    posts.send(rank_at(seat_ - reach), Posts::reduce_tag, values);
    posts.await();
    posts.receive(rank_at(seat_ - reach), Posts::reduce_tag, values);
    posts.await();
  }
  for (const Rank child : children) posts.send(child, Posts::reduce_tag, values);
  posts.await();
}

std::vector<Site> Group::gather_sites() {
  // So narrow, the table of 4,096 members still goes along a tree, and needs no further peers.
  struct Narrow {
    std::uint64_t kernel = 0;
    Rank address = 0;
    std::uint32_t rack = 0;
  };
  std::vector<Narrow> table(view_.members().size());
  table[seat_] = {this_kernel(), view_.host_of(rank_at(seat_)),
                  detail::site_of(view_.channel()).rack};
  table = reduce(std::move(table),
                 [](Narrow lower, Narrow higher) { return lower.kernel != 0 ? lower : higher; });
  std::vector<Site> sites;
  sites.reserve(table.size());
  for (const auto& [kernel, address, rack] : table) sites.push_back({kernel, address, rack});
  return sites;
}

std::vector<Rank> Group::unite(std::span<const Rank> ranks) {
  std::vector<std::uint32_t> is_named;
  for (const Rank rank : view_.members())
    is_named.push_back(std::ranges::binary_search(ranks, rank) ? 1 : 0);
  is_named = reduce(std::move(is_named), Reduce::max);
  std::vector<Rank> named;
  for (Seat seat = 0; seat < is_named.size(); ++seat) {
    if (is_named[seat] != 0) named.push_back(rank_at(seat));
  }
  return named;
}

void Group::together(const std::function<void()>& step) { throw_if(agree_on(step)); }

void Group::by_leader(const std::function<void()>& step) {
  together([&] {
    if (leads()) step();
  });
}

Error Group::agree_on(const std::function<void()>& step) {
  Verdict own;
  if (const Error error = error_of(step)) {
    own.code = error.code == ErrorCode::no_room ? ErrorCode::try_again : error.code;
    if (!is_agreed(own.code)) throw_if(error);
    fmt::format_to_n(own.message.data(), own.message.size() - 1, "rank {}: {}", rank_at(seat_),
                     error.message);
  }
  const auto first_objection = [](const Verdict& lower, const Verdict& higher) {
    return lower.code != ErrorCode::ok ? lower : higher;
  };
  const Verdict all = reduce(std::vector{own}, first_objection).front();
  return {all.code, all.message.data()};
}

}  // namespace landfall::checkpoint

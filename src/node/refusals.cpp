#include "node/refusals.hpp"

#include <absl/hash/hash.h>
#include <fmt/format.h>

namespace landfall::detail {
namespace {

using protocol::Operation;

/// Of gaps, and of placeholders. They take memory, and must be able to fail in time.
constexpr std::size_t most_places = max_pending_operations;

Sources within_job(const Sources& peers, Rank job_size) {
  const auto ranks = peers.ranks();
  if (ranks.empty() || ranks.back() < job_size) return peers;
  return Sources::of({ranks.begin(), std::ranges::lower_bound(ranks, job_size)});
}

/// Empty for a copy, or a post whose buffer follows, which nothing tells from the next.
std::optional<std::size_t> likeness_of(const Operation& post) {
  if (post.awaits_buffer || post.account) return std::nullopt;
  std::size_t hash = absl::HashOf(post.header, post.sources.ranks().size());
  for (const Rank rank : post.sources.ranks()) hash = absl::HashOf(hash, rank);
  const auto add = [&](std::span<const std::byte> piece) {
    hash = absl::HashOf(hash, piece.data(), piece.size());
  };
  if (post.runs) {
    post.runs->for_each_slice(0, post.capacity, add);
  } else {
    std::ranges::for_each(post.pieces, add);
  }
  return hash;
}

}  // namespace

void Refusals::keep_order(Operation& post, Rank job_size) {
  // A collective that fails revokes its channel.
  if ((post.kind != Kind::send && post.kind != Kind::receive) || post.is_inner ||
      post.is_in_collective())
    return;
  Sources peers = within_job(post.sources, job_size);
  if (!peers.is_any() && peers.ranks().empty()) return;
  const bool is_invalid = post.failure && post.failure->code != ErrorCode::no_room;
  if (mind_gaps(post) &&
      !(is_invalid && std::cmp_greater(placeholders_.use_count(), most_places))) {
    if (is_invalid) post_placeholder(post, std::move(peers));
    return;
  }
  post.failure = protocol::make_cause(
      ErrorCode::revoked,
      fmt::format("the order on tag {} cannot be kept after posts were refused at the limit of {} "
                  "pending operations",
                  post.tag, max_pending_operations));
  loop_.post([channel = post.channel, cause = post.failure](protocol::Engine& engine) {
    engine.revocations().revoke(channel, engine.self().rank(), cause->text);
  });
  // Only now is every later post sure to fail.
  const std::lock_guard lock(mutex_);
  gaps_.erase(gaps_.lower_bound({post.channel, 0, Kind::send, 0}),
              gaps_.upper_bound({post.channel, ~Tag{0}, Kind::receive, 0}));
  has_gaps_ = !gaps_.empty();
}

bool Refusals::mind_gaps(Operation& post) {
  const Line line{post.channel, post.tag, post.kind, post.kind == Kind::send ? post.peer() : 0};
  const std::lock_guard lock(mutex_);
  const auto found = gaps_.find(line);
  if (found != gaps_.end() && !*found->second.is_heard) {
    // The program may yet stop once it hears, and then the posts before the gap can still succeed.
    if (!post.failure) {
      post.failure = protocol::make_cause(
          ErrorCode::no_room, "an earlier post on its tag has met the limit of pending operations");
    }
    found->second.repeat.reset();
    return true;
  }
  if (found != gaps_.end() && (!found->second.repeat || found->second.repeat != likeness_of(post)))
    return false;
  if (post.failure && post.failure->code == ErrorCode::no_room) {
    if (gaps_.size() >= most_places) return false;
    Gap gap{.repeat = {}, .is_heard = std::make_shared<std::atomic<bool>>(!post.callback)};
    if (post.callback) {
      gap.repeat = likeness_of(post);
      post.callback = [is_heard = gap.is_heard,
                       callback = std::move(post.callback)](Completion done) mutable {
        *is_heard = true;
        callback(std::move(done));
      };
    }
    gaps_.insert_or_assign(line, std::move(gap));
  } else if (found != gaps_.end()) {
    gaps_.erase(found);
  }
  has_gaps_ = !gaps_.empty();
  return true;
}

void Refusals::post_placeholder(const Operation& refused, Sources peers) {
  Operation& placeholder = *Operation::allocate_beyond_limit(refused.kind);
  placeholder.channel = refused.channel;
  placeholder.tag = refused.tag;
  placeholder.sources = std::move(peers);
  placeholder.refusal = refused.failure->code;
  placeholder.is_inner = true;
  placeholder.account = placeholders_;
  placeholder.posted_at = os::ElapsedClock::now();
  loop_.post(placeholder, [](Operation& posted) {
    net::abort_on_exception([&] { posted.engine->post(posted); });
  });
}

}  // namespace landfall::detail

#include "node/refusals.hpp"

#include <absl/hash/hash.h>
#include <fmt/format.h>

namespace landfall::detail {
namespace {

using protocol::Operation;

/// Of gaps, and of placeholders. They take memory, and must be able to fail in time.
constexpr std::size_t most_places = max_pending_operations;
/// In one gap. Each cancel on its tag looks at them all.
constexpr std::size_t most_runs = 4096;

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

std::vector<Rank> peers_of(const Operation& post) {
  return {post.sources.ranks().begin(), post.sources.ranks().end()};
}

/// The program may yet stop once it hears, and then the posts before the gap can still succeed.
void refuse_behind_a_gap(Operation& post) {
  if (post.failure) return;
  post.failure = protocol::make_cause(
      ErrorCode::no_room, "an earlier post on its tag has met the limit of pending operations");
}

}  // namespace

Refusals::Line Refusals::line_of(const Operation& post) const {
  const Line shared{post.channel, post.tag, post.kind, several};
  if (!post.names_one_peer() || gaps_.contains(shared)) return shared;
  return {post.channel, post.tag, post.kind, post.peer()};
}

bool Refusals::is_over(Gap& gap) const {
  if (!*gap.is_heard) return false;
  std::erase_if(gap.runs, [this](const auto& run) { return has_ended(run.first, run.second); });
  return gap.runs.empty();
}

const Refusals::Gap* Refusals::gap_among_sources_of(const Operation& receive) {
  const Gap* found = nullptr;
  const auto end = gaps_.lower_bound({receive.channel, receive.tag, Kind::receive, several});
  for (auto next = gaps_.lower_bound({receive.channel, receive.tag, Kind::receive, 0}); next != end;
       ++next) {
    Gap& gap = next->second;
    if (!receive.sources.contains(std::get<3>(next->first)) || is_over(gap)) continue;
    if (found == nullptr || *gap.is_heard) found = &gap;
  }
  return found;
}

void Refusals::note_refused(const Operation& post) {
  const std::lock_guard lock(mutex_);
  const auto gap = gaps_.find(line_of(post));
  if (gap == gaps_.end()) return;
  const auto found = gap->second.runs.find(peers_of(post));
  if (found == gap->second.runs.end()) return;
  Run& run = found->second;
  run.first_order = std::min(run.first_order, post.order);
  if (run.last_id == post.id) run.last_order = post.order;
}

void Refusals::note_cancel(const Operation& first) {
  if (!has_gaps_ || first.cancels_through == 0) return;
  const std::lock_guard lock(mutex_);
  const auto gap = gaps_.find(line_of(first));
  if (gap == gaps_.end()) return;
  const auto is_shared = [&](Rank rank) { return first.sources.contains(rank); };
  std::erase_if(gap->second.runs, [&](const auto& entry) {
    const auto& [peers, run] = entry;
    return first.order < run.first_order && run.last_order <= first.cancels_through &&
           (peers.empty() || std::ranges::any_of(peers, is_shared));
  });
}

void Refusals::note_session(Rank peer, bool is_live, bool is_loss, std::uint64_t order) {
  const std::lock_guard lock(mutex_);
  Absence& absence = absences_[peer];
  if (is_loss) absence.lost_after = order;
  absence.back_after = is_live ? order : not_yet;
}

bool Refusals::has_ended(const Peers& peers, const Run& run) const {
  if (peers.size() == 1) {
    if (absences_.contains(protocol::no_peer)) return true;
    const auto absence = absences_.find(peers.front());
    return absence != absences_.end() && run.last_order <= absence->second.back_after;
  }
  return std::ranges::any_of(absences_, [&](const auto& entry) {
    return run.last_order <= entry.second.lost_after &&
           (peers.empty() || std::ranges::binary_search(peers, entry.first));
  });
}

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
  loop_.post_revocation(post.channel, post.failure->text);
  // Only now is every later post sure to fail.
  const std::lock_guard lock(mutex_);
  gaps_.erase(gaps_.lower_bound({post.channel, 0, Kind::send, 0}),
              gaps_.upper_bound({post.channel, ~Tag{0}, Kind::receive, several}));
  has_gaps_ = !gaps_.empty();
}

bool Refusals::mind_gaps(Operation& post) {
  const std::lock_guard lock(mutex_);
  if (const auto shared = gaps_.find({post.channel, post.tag, post.kind, several});
      shared != gaps_.end() && is_over(shared->second))
    gaps_.erase(shared);
  if (const Gap* const narrower = post.names_one_peer() ? nullptr : gap_among_sources_of(post)) {
    refuse_behind_a_gap(post);
    // The placeholder of one that is not valid would pass that gap.
    if (*narrower->is_heard || post.failure->code != ErrorCode::no_room) return false;
  }
  const Line line = line_of(post);
  const auto found = gaps_.find(line);
  const auto add_to = [&post](Gap& gap) {
    Run& run = gap.runs[peers_of(post)];
    run.last_id = post.id;
    run.last_order = not_yet;
    return gap.runs.size() <= most_runs;
  };
  if (found != gaps_.end() && !*found->second.is_heard) {
    refuse_behind_a_gap(post);
    found->second.repeat.reset();
    return add_to(found->second);
  }
  if (found != gaps_.end() && !is_over(found->second) &&
      (!found->second.repeat || found->second.repeat != likeness_of(post)))
    return false;
  if (post.failure && post.failure->code == ErrorCode::no_room) {
    if (gaps_.size() >= most_places) return false;
    Gap gap{
        .repeat = {}, .is_heard = std::make_shared<std::atomic<bool>>(!post.callback), .runs = {}};
    add_to(gap);
    if (post.callback) {
      gap.repeat = likeness_of(post);
      const std::thread::id sleeper = post.callback.sleeper();
      post.callback = Waking(
          sleeper,
          [is_heard = gap.is_heard, callback = std::move(post.callback)](Completion done) mutable {
            *is_heard = true;
            callback(std::move(done));
          });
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
  net::abort_on_exception([&] { loop_.post(placeholder); });
}

}  // namespace landfall::detail

#include "node/gaps.hpp"

#include <fmt/format.h>

namespace landfall::detail {
namespace {

using protocol::Operation;

/// Gaps and placeholders together. They take memory, and must be able to fail in time.
constexpr std::size_t most_places = max_pending_operations;

Sources within_job(const Sources& peers, Rank job_size) {
  const auto ranks = peers.ranks();
  if (ranks.empty() || ranks.back() < job_size) return peers;
  return Sources::of({ranks.begin(), std::ranges::lower_bound(ranks, job_size)});
}

const void* start_of_buffer(const Operation& post) {
  if (post.runs) return post.runs->first_piece().data();
  return post.pieces.empty() ? nullptr : post.pieces.front().data();
}

}  // namespace

void Gaps::keep_places(Operation& post, Rank job_size) {
  // A collective that fails revokes its channel.
  if ((post.kind != Kind::send && post.kind != Kind::receive) || post.is_inner ||
      post.is_in_collective())
    return;
  const Sources peers = within_job(post.sources, job_size);
  if (!peers.is_any() && peers.ranks().empty()) return;
  const Line line{post.kind, post.channel, post.tag,
                  peers.is_single() ? peers.ranks().front() : several};
  const Likeness likeness{line, start_of_buffer(post), post.capacity, post.header};

  const std::lock_guard lock(mutex_);
  const bool is_repeated = close_gap_repeated_by(likeness);
  // A `send_copy` that has been charged is not refused for room any more.
  const bool may_follow = !post.failure && !is_repeated && !post.account;
  const auto earlier = may_follow ? unheard_cause_on(line) : nullptr;
  if (earlier) {
    post.failure = protocol::make_cause(
        ErrorCode::no_room, "an earlier post on its tag has met the limit of pending operations");
  }
  if (post.failure && gaps_.size() + placeholders_.use_count() > most_places) {
    loop_.post([channel = post.channel](protocol::Engine& engine) {
      engine.revocations().revoke(
          channel, engine.self().rank(),
          fmt::format("it cannot keep the places of more than {} refused posts", most_places));
    });
  } else if (post.failure && post.failure->code == ErrorCode::no_room) {
    Gap& gap = open_gap(post, likeness, peers);
    gap.is_cause_heard = earlier || !post.callback ? earlier : gap.is_heard;
  } else {
    if (!is_repeated) fill_gaps_before(line);
    if (post.failure) post_placeholder(line, peers, post.failure->code);
  }
  has_any_ = !gaps_.empty();
}

bool Gaps::close_gap_repeated_by(const Likeness& likeness) {
  const auto oldest = by_likeness_.lower_bound(likeness);
  if (oldest == by_likeness_.end() || oldest->first != likeness) return false;
  const auto gap = gaps_.find({std::get<Line>(likeness), oldest->second});
  if (!*gap->second.is_heard) return false;
  erase(gap);
  return true;
}

std::shared_ptr<std::atomic<bool>> Gaps::unheard_cause_on(const Line& line) const {
  const auto end = gaps_.upper_bound({line, UINT64_MAX});
  if (end == gaps_.begin() || std::prev(end)->first.first != line) return nullptr;
  const auto& is_heard = std::prev(end)->second.is_cause_heard;
  return is_heard && !*is_heard ? is_heard : nullptr;
}

Gaps::Gap& Gaps::open_gap(Operation& refused, const Likeness& likeness, const Sources& peers) {
  auto is_heard = std::make_shared<std::atomic<bool>>(false);
  if (refused.callback) {
    refused.callback = [is_heard, callback = std::move(refused.callback)](Completion done) mutable {
      *is_heard = true;
      callback(std::move(done));
    };
  }
  // Both entries are allocated before either map changes.
  ByLikeness entry{{likeness, ++refusals_}};
  Gap& gap = gaps_.emplace(Place{std::get<Line>(likeness), refusals_}, Gap{peers, is_heard, {}, {}})
                 .first->second;
  gap.likeness = by_likeness_.insert(entry.extract(entry.begin()));
  return gap;
}

void Gaps::fill_gaps_before(const Line& line) {
  const auto first_from = [&](Rank peer) {
    return gaps_.lower_bound({{line.kind, line.channel, line.tag, peer}, 0});
  };
  // A receive from several sources ties all the lines of its tag together.
  const bool takes_tag = line.peer == several || first_from(several) != first_from(several + 1);
  const auto end = first_from((takes_tag ? several : line.peer) + 1);
  std::vector<Place> due;
  for (auto gap = first_from(takes_tag ? 0 : line.peer); gap != end; ++gap)
    due.push_back(gap->first);
  std::ranges::sort(due, {}, &Place::second);
  for (const Place& place : due) {
    const auto gap = gaps_.find(place);
    if (gap == gaps_.end()) continue;
    post_placeholder(place.first, gap->second.peers, ErrorCode::no_room);
    if (const auto filled = gaps_.find(place); filled != gaps_.end()) erase(filled);
  }
}

void Gaps::post_placeholder(const Line& line, Sources peers, ErrorCode refusal) {
  Operation& placeholder = *Operation::allocate_beyond_limit(line.kind);
  placeholder.channel = line.channel;
  placeholder.tag = line.tag;
  placeholder.sources = std::move(peers);
  placeholder.refusal = refusal;
  placeholder.is_inner = true;
  placeholder.account = placeholders_;
  placeholder.posted_at = os::ElapsedClock::now();
  loop_.post(placeholder, [](Operation& posted) {
    net::abort_on_exception([&] { posted.engine->post(posted); });
  });
}

void Gaps::erase(ByPlace::iterator gap) {
  by_likeness_.erase(gap->second.likeness);
  gaps_.erase(gap);
}

}  // namespace landfall::detail

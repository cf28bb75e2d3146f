#include "store/relay/downloads.hpp"

#include <cassert>

namespace landfall::store {
namespace {

/// For each owner, which keeps a plan and sends for each. The rest wait here.
constexpr std::size_t most_joined = 128;

bool is_relayed(const Pull& pull) { return pull.feeder != pull.fetch.edition.owner; }

}  // namespace

void Downloads::start(Request request) {
  const FetchName fetch{request.edition, peers_.next_id()};
  const Rank owner = fetch.edition.owner;
  assert(!downloads_.contains(fetch.edition));
  Peers::Watch watch = peers_.watch(owner);
  Download& download = downloads_
                           .emplace(fetch.edition, Download{std::move(request), fetch.id,
                                                            std::move(watch), 0, host_.now()})
                           .first->second;
  // A multicast's root has asked for it.
  if (!download.is_cached) return join(download);
  lines_[owner].waiting.emplace(download.place(), fetch.edition);
  advance_line(owner);
}

void Downloads::join(Download& download) {
  download.started_at = host_.now();
  peers_.tell(download.edition.owner, Join{{download.edition, download.id},
                                           peers_.self().site,
                                           download.priority,
                                           download.is_cached ? 1U : 0U});
}

/// A fetch waits only for those that are at least as urgent.
void Downloads::advance_line(Rank owner) {
  Line& line = lines_[owner];
  const auto has_room = [&] {
    return line.joined.size() < most_joined ||
           line.waiting.begin()->first.first <
               std::next(line.joined.begin(), most_joined - 1)->first.first;
  };
  while (!line.waiting.empty() && has_room())
    join(downloads_.at(
        line.joined.insert(line.waiting.extract(line.waiting.begin())).position->second));
}

void Downloads::handle(Rank /*source*/, const Paging& paging) {
  Download* const download = find(paging.fetch);
  if (download == nullptr || lines_[download->edition.owner].joined.erase(download->place()) == 0)
    return;
  download->is_paging = true;
  advance_line(download->edition.owner);
}

bool Downloads::leave_line(const Download& download) {
  if (!download.is_cached || download.is_paging) return true;
  Line& line = lines_[download.edition.owner];
  if (line.waiting.erase(download.place()) > 0) return false;
  if (line.joined.erase(download.place()) == 0) return false;
  advance_line(download.edition.owner);
  return true;
}

void Downloads::raise_priority(const Edition& edition, std::int32_t priority) {
  Download& download = downloads_.at(edition);
  if (priority <= download.priority) return;
  Line& line = lines_[edition.owner];
  const bool has_joined = line.joined.erase(download.place()) > 0;
  const bool waits = line.waiting.erase(download.place()) > 0;
  download.priority = priority;
  if (has_joined || waits) (waits ? line.waiting : line.joined).emplace(download.place(), edition);
  if (!waits) peers_.tell(edition.owner, Urge{{edition, download.id}, priority});
  advance_line(edition.owner);
}

void Downloads::drop(const Edition& edition) {
  const auto dropped = downloads_.extract(edition);
  if (dropped && dropped.mapped().done && leave_line(dropped.mapped()))
    peers_.tell(edition.owner, Leave{{edition, dropped.mapped().id}});
}

Downloads::Download* Downloads::find(const FetchName& fetch) {
  const auto found = downloads_.find(fetch.edition);
  const bool is_under_way =
      found != downloads_.end() && found->second.id == fetch.id && found->second.done;
  return is_under_way ? &found->second : nullptr;
}

void Downloads::handle(Rank /*source*/, const Pull& pull) {
  Download* const download = find(pull.fetch);
  if (download == nullptr || pull.chunk >= download->chunks()) {
    if (!is_relayed(pull)) discard_chunk(pull);
    return;
  }
  auto pending = std::make_shared<const Pull>(pull);
  const OperationId receive =
      host_.receive(pull.feeder, tag_of(pull.fetch.id, pull.chunk), download->chunk(pull.chunk),
                    {pull.priority, download->buffer.size()},
                    [this, pending, memory = download->memory](const Completion& done) {
                      handle_chunk(*pending, done);
                    });
  download->receives[pull.chunk] = receive;
  if (!is_relayed(pull)) return;
  peers_.tell(pull.feeder, Feed{pull.fetch, pull.chunk, pull.priority});
  watch_relay(receive, pending);
}

void Downloads::handle(Rank /*source*/, const Hurry& hurry) {
  const Download* const download = find(hurry.fetch);
  if (download == nullptr) return;
  for (const auto& [chunk, receive] : download->receives) host_.hurry(receive, hurry.priority);
}

void Downloads::watch_relay(OperationId receive, std::weak_ptr<const Pull> pending) {
  host_.after(relay_timeout, [this, receive, pending = std::move(pending)] {
    const std::shared_ptr<const Pull> pull = pending.lock();
    if (!pull) return;
    // Cancelling loses once the relay has begun to send, so this leaves only one that is silent.
    host_.cancel(receive);
    const Download* const download = find(pull->fetch);
    if (download == nullptr || has_stalled(*download) || peers_.is_silent(pull->feeder))
      host_.abandon(receive);
    watch_relay(receive, pending);
  });
}

/// Its own pace so far tells a slow relay from a slow network. While chunks of other editions
/// arrive, it may only be waiting for its turn.
bool Downloads::has_stalled(const Download& download) const {
  constexpr int most_missed_chunks = 8;
  if (download.held == 0) return false;
  const auto pace = (download.last_chunk_at - download.started_at) / download.held.count();
  return host_.now() - last_chunk_at_ >
         std::max<Clock::duration>(most_missed_chunks * pace, relay_timeout / 2);
}

void Downloads::handle_chunk(const Pull& pull, const Completion& done) {
  if (done.error.code == ErrorCode::cancelled) discard_chunk(pull);
  Download* const download = find(pull.fetch);
  if (download == nullptr) return;
  download->receives.erase(pull.chunk);
  if (!is_relayed(pull)) return done.ok() ? report(pull, true) : finish(*download, done.error);

  const std::span chunk = download->chunk(pull.chunk);
  if (!done.ok() || done.size != chunk.size()) return report(pull, false);
  // The transport has checked only the last hop, and not the time in the relay's memory.
  host_.checksum(chunk, !download->is_cached,
                 [this, pull, memory = download->memory](std::optional<std::uint32_t> checksum) {
                   report(pull, checksum == pull.checksum);
                 });
}

void Downloads::report(const Pull& pull, bool has_arrived) {
  Download* const download = find(pull.fetch);
  if (download == nullptr) return;
  peers_.tell(pull.fetch.edition.owner, Report{pull.fetch, pull.chunk, has_arrived});
  if (!has_arrived) {
    ++failed_relays_;
    return;
  }
  (is_relayed(pull) ? bytes_from_relays_ : bytes_from_owners_) +=
      download->chunk(pull.chunk).size();
  download->held |= only(pull.chunk);
  download->last_chunk_at = last_chunk_at_ = host_.now();
  // One that keeps no copy must wait, since the owner may still have it feed others.
  if (download->held == all_chunks(download->chunks()) && !is_relayed(pull) && download->is_cached)
    finish(*download, {});
}

void Downloads::handle(Rank /*source*/, const Verdict& verdict) {
  Download* const download = find(verdict.fetch);
  if (download == nullptr) return;
  const bool is_whole =
      verdict.is_complete != 0 && download->held == all_chunks(download->chunks());
  finish(*download, is_whole ? Error{} : Error{ErrorCode::rejected, "the block was withdrawn"});
}

void Downloads::handle(Rank source, const Feed& feed) {
  const auto found = downloads_.find(feed.fetch.edition);
  const bool is_held = found != downloads_.end() && feed.chunk < max_chunks &&
                       (found->second.held & only(feed.chunk)) != 0;
  const ConstBuffer chunk = is_held ? found->second.chunk(feed.chunk) : ConstBuffer();
  host_.send(source, tag_of(feed.fetch.id, feed.chunk), {&chunk, 1},
             {feed.priority, is_held ? found->second.buffer.size() : 0},
             [memory = is_held ? found->second.memory : nullptr](const Completion&) {});
}

void Downloads::handle_loss(Rank rank, const Error& error) {
  lines_[rank].waiting.clear();
  std::vector<FetchName> fetches;
  for (const auto& [edition, download] : downloads_) {
    if (edition.owner == rank && download.done) fetches.push_back({edition, download.id});
  }
  // The failure of one may drop the others.
  for (const FetchName& fetch : fetches) {
    if (Download* const download = find(fetch)) finish(*download, error);
  }
}

void Downloads::clear(const Error& error) {
  lines_.clear();
  for (auto& [edition, download] : std::exchange(downloads_, {})) {
    if (download.done) download.done(error);
  }
}

void Downloads::finish(Download& download, const Error& error) {
  if (leave_line(download) && error)
    peers_.tell(download.edition.owner, Leave{{download.edition, download.id}});
  download.watch = nullptr;
  std::exchange(download.done, {})(error);
}

/// A receive with no room fails the send that it matches, which frees the feeder's buffer.
void Downloads::discard_chunk(const Pull& pull) {
  host_.receive(pull.feeder, tag_of(pull.fetch.id, pull.chunk), {}, {}, [](const Completion&) {});
}

void Downloads::add_to(StoreSnapshot& snapshot) const {
  snapshot.bytes_from_owners = bytes_from_owners_;
  snapshot.bytes_from_relays = bytes_from_relays_;
  snapshot.failed_relays = failed_relays_;
}

}  // namespace landfall::store

#include "store/relay/uploads.hpp"

#include <limits>

namespace landfall::store {

void Uploads::withdraw(std::uint64_t version) {
  offered_.erase(version);
  if (!active_.contains(version)) uploads_.erase(version);
}

Pinned Uploads::find(std::uint64_t version) const {
  const auto found = offered_.find(version);
  return found == offered_.end() ? Pinned() : found->second;
}

void Uploads::clear() {
  offered_.clear();
  uploads_.clear();
  active_.clear();
}

void Uploads::handle(Rank source, const Join& join) {
  const Edition& edition = join.fetch.edition;
  const Pinned block = find(edition.version);
  if (!block || edition != edition_of(edition.version))
    return peers_.tell(source, Verdict{.fetch = join.fetch, .is_complete = 0});

  Upload& upload =
      uploads_
          .try_emplace(edition.version, Upload{edition,
                                               block,
                                               {edition.owner, block.size(), join.is_cached != 0,
                                                peers_.self().site.rack}})
          .first->second;
  upload.fetchers[source] = {join.fetch.id, join.priority, peers_.watch(source)};
  upload.swarm.add(source, join.site);
  upload.has_moved = true;
  active_.insert(edition.version);
  if (upload.swarm.size() > 1 && upload.checksums.empty()) take_checksums(upload);
  // Slow blocks tend to come together.
  if (paging_.use_count() > 1) check_pages(upload);
  advance(upload);
  watch_for_stalls();
}

void Uploads::handle(Rank source, const Report& report) {
  Upload* const upload = upload_for(source, report.fetch);
  if (upload == nullptr) return;
  const auto feeder = upload->swarm.end_transfer(source, report.chunk, report.has_arrived != 0);
  upload->has_moved = true;
  if (upload->swarm.is_whole(source) && upload->swarm.is_cached()) {
    if (feeder != peers_.self().rank) confirm(*upload, source);
    upload->fetchers.erase(source);
  }
  advance(*upload);
}

void Uploads::handle(Rank source, const Urge& urge) {
  Upload* const upload = upload_for(source, urge.fetch);
  if (upload == nullptr) return;
  upload->fetchers.at(source).priority = urge.priority;
  follow_most_urgent(*upload);
}

void Uploads::handle(Rank source, const Leave& leave) {
  if (Upload* const upload = upload_for(source, leave.fetch)) remove_member(*upload, source);
}

void Uploads::handle_loss(Rank rank) {
  for (const std::uint64_t version : std::set(active_)) remove_member(uploads_.at(version), rank);
}

Uploads::Upload* Uploads::upload_for(Rank rank, const FetchName& fetch) {
  const auto upload = uploads_.find(fetch.edition.version);
  if (upload == uploads_.end()) return nullptr;
  const auto fetcher = upload->second.fetchers.find(rank);
  const bool is_current =
      fetcher != upload->second.fetchers.end() && fetcher->second.id == fetch.id;
  return is_current ? &upload->second : nullptr;
}

/// A chunk that cannot be read gets a checksum that no relay will match. It is then asked of the
/// owner, whose send fails at both ends with the cause.
void Uploads::take_checksums(Upload& upload) {
  upload.checksums.resize(chunk_count(upload.block.size(), upload.swarm.is_cached()));
  upload.checksums_due = upload.checksums.size();
  for (unsigned chunk = 0; chunk < upload.checksums.size(); ++chunk) {
    host_.checksum(chunk_of(upload.block.as<std::byte>(), chunk, upload.swarm.is_cached()),
                   /*is_programs=*/true,
                   [this, chunk, version = upload.edition.version,
                    block = upload.block](std::optional<std::uint32_t> checksum) {
                     const auto found = uploads_.find(version);
                     if (found == uploads_.end()) return;
                     found->second.checksums[chunk] = checksum.value_or(0);
                     --found->second.checksums_due;
                     found->second.swarm.note_checksum(chunk);
                     advance(found->second);
                   });
  }
}

void Uploads::remove_member(Upload& upload, Rank rank) {
  upload.fetchers.erase(rank);
  upload.swarm.remove(rank);
  advance(upload);
}

void Uploads::advance(Upload& upload) {
  follow_most_urgent(upload);
  const std::uint64_t version = upload.edition.version;
  const bool has_other_work = sending_.size() > sending_.count(version);
  for (bool has_changed = true; has_changed;) {
    for (const Swarm::Transfer& transfer : upload.swarm.plan(has_other_work))
      begin(upload, transfer);
    const std::vector<Rank> dismissed = upload.swarm.dismiss();
    for (const Rank rank : dismissed) {
      confirm(upload, rank);
      upload.fetchers.erase(rank);
    }
    has_changed = !dismissed.empty();
  }
  if (!upload.fetchers.empty()) return;
  active_.erase(version);
  // To forget who holds a small block only makes the owner send it again.
  constexpr std::size_t most_remembered = 1 << 14;
  const bool is_spare = uploads_.size() > most_remembered &&
                        upload.block.size() < min_chunk_bytes && upload.checksums_due == 0;
  if (!offered_.contains(version) || is_spare) uploads_.erase(version);
}

/// A fetch completes only on a message from the owner, which shows that it still holds its rank.
/// The block stays pinned until that has arrived, since its release may let the program close.
void Uploads::confirm(const Upload& upload, Rank rank) {
  peers_.tell(rank,
              Verdict{.fetch = {upload.edition, upload.fetchers.at(rank).id}, .is_complete = 1},
              [block = upload.block] {});
}

/// Any rank may be a relay for the most urgent one, so all of a block's transfers have its
/// priority.
void Uploads::follow_most_urgent(Upload& upload) {
  std::int32_t highest = std::numeric_limits<std::int32_t>::min();
  for (const auto& [rank, fetcher] : upload.fetchers) highest = std::max(highest, fetcher.priority);
  if (std::exchange(upload.priority, highest) >= highest) return;
  for (const auto& [rank, fetcher] : upload.fetchers) {
    if (upload.swarm.is_receiving(rank))
      peers_.tell(rank, Hurry{{upload.edition, fetcher.id}, highest});
  }
}

void Uploads::begin(Upload& upload, const Swarm::Transfer& transfer) {
  const Fetcher& fetcher = upload.fetchers.at(transfer.receiver);
  const bool is_relayed = transfer.feeder != peers_.self().rank;
  peers_.tell(transfer.receiver,
              Pull{.fetch = {upload.edition, fetcher.id},
                   .chunk = transfer.chunk,
                   .priority = upload.priority,
                   .feeder = transfer.feeder,
                   .checksum = is_relayed ? upload.checksums[transfer.chunk] : 0});
  if (is_relayed) return;
  peers_.flush(transfer.receiver);  // Or the chunk would come before its receive.
  const ConstBuffer chunk =
      chunk_of(upload.block.as<std::byte>(), transfer.chunk, upload.swarm.is_cached());
  ++sending_[upload.edition.version];
  host_.send(transfer.receiver, tag_of(fetcher.id, transfer.chunk), {&chunk, 1},
             {upload.priority, upload.block.size()},
             [this, version = upload.edition.version, block = upload.block](const Completion&) {
               has_sent_a_chunk_ = true;
               if (--sending_[version] == 0) sending_.erase(version);
             });
}

/// Each fetcher that is told may join another block, so their number is limited.
void Uploads::check_pages(Upload& upload) {
  constexpr long most_paging = 8192;
  if (paging_.use_count() > most_paging) return;
  bool has_unchecked = false;
  for (auto& [rank, fetcher] : upload.fetchers)
    has_unchecked |= !std::exchange(fetcher.is_checked, true);
  if (!has_unchecked) return;
  host_.if_paged_out(upload.block.as<std::byte>(), [this, edition = upload.edition] {
    const auto found = uploads_.find(edition.version);
    if (found == uploads_.end()) return;
    for (auto& [rank, fetcher] : found->second.fetchers) {
      if (fetcher.paging) continue;
      fetcher.is_checked = paging_.use_count() <= most_paging;
      if (!fetcher.is_checked) continue;
      fetcher.paging = paging_;
      peers_.tell(rank, Paging{{edition, fetcher.id}});
    }
  });
}

/// A block that stands still while this rank's link is busy is only waiting for its turn, unless
/// one of its ranks has stopped.
void Uploads::watch_for_stalls() {
  if (active_.empty() || std::exchange(is_timer_set_, true)) return;
  host_.after(relay_timeout, [this] {
    const bool was_busy = std::exchange(has_sent_a_chunk_, false);
    for (const std::uint64_t version : active_) {
      Upload& upload = uploads_.at(version);
      check_pages(upload);
      if (std::exchange(upload.has_moved, false)) continue;
      const auto is_silent = [this](const auto& each) { return peers_.is_silent(each.first); };
      if (was_busy && std::ranges::none_of(upload.fetchers, is_silent)) continue;
      upload.swarm.write_off_transfers();
      advance(upload);
    }
    is_timer_set_ = false;
    watch_for_stalls();
  });
}

}  // namespace landfall::store

#include "history/check/run.hpp"

#include <algorithm>
#include <bit>
#include <filesystem>
#include <fstream>

namespace landfall::scenario::history {
namespace {

Incarnation read_incarnation(u32 id, const std::string& path) {
  const u64 size = std::filesystem::file_size(path);
  const int file = ::open(path.c_str(), O_RDONLY);
  const void* const place = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file, 0);
  if (place == MAP_FAILED) give_up("cannot read " + path);
  ::close(file);
  const auto* const header = static_cast<const Header*>(place);
  const u64 count = std::min<u64>(header->records, (size - sizeof(Header)) / sizeof(Record));
  return {id, u32(header->rank), header, {reinterpret_cast<const Record*>(header + 1), count}};
}

}  // namespace

/// A barrier is queued at once, but an event only when the progress thread ends its turn. The
/// transfers that a loss fails are queued with its event, and say when they failed.
i64 Incarnation::happened_at(const Record& event) const {
  const auto failed = std::ranges::find_if(records, [&](const Record& record) {
    return record.queued_at == event.queued_at && record.peer == event.peer &&
           record.is_transfer() && record.ended_with(ErrorCode::peer_lost, ErrorCode::peer_left);
  });
  return failed == records.end() ? event.queued_at : failed->ready_at;
}

bool Incarnation::saw_gone(u32 peer, i64 from, i64 to) const {
  const i64 latest = to + 50 * millisecond;
  i64 gone_since = never;
  for (const Record* const event : events) {
    if (event->peer != peer) continue;
    if (event->event != Event::readmitted) {
      const bool is_in_doubt = gone_since == never && event->queued_at > latest;
      gone_since = std::min(gone_since, is_in_doubt ? happened_at(*event) : event->queued_at);
    } else if (gone_since <= latest && event->queued_at >= from) {
      return true;
    } else {
      gone_since = never;
    }
  }
  return gone_since <= latest || was_killed() || began_closing_before(to);
}

Run::Run(const std::string& folder) {
  for (u32 id = 1;; ++id) {
    const std::string path = fmt::format("{}/{}.records", folder, id);
    if (!std::filesystem::exists(path)) break;
    incarnations.emplace(id, read_incarnation(id, path));
  }
  read_faults(folder + "/faults");

  for (auto& [id, process] : incarnations) {
    process.ended_at = process.was_killed() ? process.killed_at : process.header->close_began_at;
    if (process.ended_at == 0) process.ended_at = ended_at;
    for (const Record& record : process.records) add_to_indexes(process, record);
    std::ranges::sort(process.events, {}, &Record::queue_place);
  }
  for (auto& [stream, list] : arrivals) {
    std::ranges::stable_sort(list, {}, [](Request arrival) {
      return std::tuple(arrival.owner->header->generation, arrival.owner->id, arrival->queue_place);
    });
    sends.try_emplace(stream);  // So that a message that nobody sent is looked at too.
  }
  for (auto& [stream, list] : sends) {
    std::ranges::stable_sort(list, {}, [](Request send) { return send.owner->header->generation; });
  }
}

void Run::read_faults(const std::string& path) {
  std::ifstream file(path);
  if (!(file >> size >> peer_timeout)) give_up("cannot read " + path);
  peer_timeout *= millisecond;
  error_limit = peer_timeout * 5 / 3;
  for (Fault fault; file >> fault.kind >> fault.began_at >> fault.ended_at >> fault.incarnation >>
                    fault.one_side >> fault.other_side;) {
    if (fault.kind == "overlap") {
      faults_overlap_ = true;
    } else if (fault.kind == "end") {
      ended_at = fault.began_at;
    } else {
      faults.push_back(fault);
      if (fault.kind == "kill") incarnations.at(fault.incarnation).killed_at = fault.began_at;
    }
  }
}

void Run::add_to_indexes(Incarnation& process, const Record& record) {
  const Request request{&process, &record};
  if (record.kind == Kind::send && !record.has(invalid_on_purpose)) {
    sends[{process.rank, record.peer, record.channel, record.tag}].push_back(request);
  }
  if (record.is_arrival() &&
      record.ended_with(ErrorCode::ok, ErrorCode::too_large, ErrorCode::rejected)) {
    arrivals[{record.peer, process.rank, record.channel, record.tag}].push_back(request);
  }
  if (record.kind == Kind::receive) {
    receives[{process.rank, record.channel, record.tag}].push_back(request);
  }
  if (record.is_handler()) handlers[{process.rank, record.channel}].push_back(request);
  if (record.is_collective()) collectives[record.channel].push_back(request);
  if (record.kind == Kind::event && record.completed()) process.events.push_back(&record);
  if (record.kind == Kind::revoke) {
    revokes[record.channel].push_back(request);
    note_revocable(record.channel, record.called_at);
  }
  if (record.kind == Kind::send && record.has(revokes_on_close) &&
      process.began_closing_before(record.completed() ? record.queued_at : never)) {
    note_revocable(record.channel, process.header->close_began_at);
  }
}

void Run::note_revocable(u32 channel, i64 time) {
  i64& since = revocable_since_.try_emplace(channel, time).first->second;
  since = std::min(since, time);
}

bool Run::may_be_revoked(u32 channel, i64 before) const {
  const auto since = revocable_since_.find(channel);
  return since != revocable_since_.end() && since->second < before;
}

i64 Run::paused(const Incarnation& process, i64 from, i64 to) const {
  i64 total = 0;
  for (const Fault& fault : faults) {
    const bool stops_one = fault.kind == "pause" || fault.kind == "sleep";
    if ((stops_one && fault.incarnation == process.id) || fault.kind == "pause_all") {
      total += std::max<i64>(0, std::min(to, fault.ended_at) - std::max(from, fault.began_at));
    }
  }
  return total;
}

bool Run::has_detour(const Fault& fault) const {
  return fault.kind == "cut" &&
         static_cast<u32>(std::popcount(fault.one_side | fault.other_side)) < size;
}

bool Run::is_hard(const Fault& fault) const {
  if (faults_overlap_) return true;
  if (has_detour(fault)) return false;
  if (fault.kind == "pause" || fault.kind == "cut") {
    return fault.ended_at - fault.began_at >= peer_timeout * 5 / 6;
  }
  return fault.kind == "kill" || fault.kind == "evict" || fault.kind.starts_with("drop_");
}

bool Run::separates(const Fault& fault, u32 one_rank, u32 other_rank) const {
  if (fault.incarnation != 0) {
    const u32 rank = incarnations.at(fault.incarnation).rank;
    return rank == one_rank || rank == other_rank;
  }
  return (fault.one_side >> one_rank & fault.other_side >> other_rank & 1) != 0 ||
         (fault.one_side >> other_rank & fault.other_side >> one_rank & 1) != 0;
}

}  // namespace landfall::scenario::history

#include "cli/status/trace_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <limits>
#include <map>
#include <set>
#include <span>

#include "cli/status/wait_graph.hpp"
#include "landfall/error.hpp"

namespace landfall::cli::status {
namespace {

using wire::TracedTransfer;

/// A subscription's message has no post of its own.
std::int64_t start_of(const TracedTransfer& transfer) {
  if (transfer.posted_ns != 0) return transfer.posted_ns;
  return transfer.matched_ns != 0 ? transfer.matched_ns : transfer.completed_ns;
}

std::int64_t end_of(const TracedTransfer& transfer) {
  return std::max(transfer.completed_ns, transfer.called_back_ns);
}

/// Slices on one track must not overlap, so each takes the lowest track that is free.
class Tracks {
 public:
  /// Call it in the order of the starts.
  int take(std::int64_t start_ns, std::int64_t end_ns) {
    while (!used_until_.empty() && used_until_.begin()->first < start_ns)
      free_.insert(used_until_.extract(used_until_.begin()).mapped());
    const int track = free_.empty() ? count_++ : free_.extract(free_.begin()).value();
    used_until_.emplace(end_ns, track);
    return track;
  }

 private:
  std::multimap<std::int64_t, int> used_until_;
  std::set<int> free_;
  int count_ = 0;
};

class TraceWriter {
 public:
  TraceWriter(const Traces& traces, std::ostream& file)
      : file_(file), next_thread_(traces.size() + 1) {
    std::set<MessageKey> sent;
    for (Rank rank = 0; rank < traces.size(); ++rank) {
      for (const TracedTransfer& transfer : traces[rank]) {
        origin_ns_ = std::min(origin_ns_, start_of(transfer));
        if (transfer.is_send != 0) sent.emplace(rank, transfer.message_id);
      }
    }
    for (const auto& trace : traces) {
      for (const TracedTransfer& transfer : trace) {
        const MessageKey key{transfer.peer, transfer.message_id};
        if (transfer.is_send == 0 && sent.contains(key)) arrows_.emplace(key, arrows_.size() + 1);
      }
    }
  }

  void write_rank(Rank rank, std::vector<TracedTransfer> transfers) {
    if (transfers.empty()) return;
    process_ = thread_ = rank + 1;  // Perfetto keeps the number 0 for the kernel.
    write_name("process_name", fmt::format("rank {}", rank));
    std::ranges::sort(transfers, {}, start_of);
    const auto others = std::stable_partition(transfers.begin(), transfers.end(),
                                              std::mem_fn(&TracedTransfer::is_task));
    write_tracks(rank, {transfers.begin(), others}, "tasks");
    write_tracks(rank, {others, transfers.end()}, "transfers");
  }

 private:
  using MessageKey = std::pair<Rank, std::uint64_t>;

  void write_tracks(Rank rank, std::span<const TracedTransfer> transfers, const char* name) {
    Tracks tracks;
    const std::size_t first_thread = next_thread_;
    for (const TracedTransfer& transfer : transfers) {
      thread_ = first_thread + tracks.take(start_of(transfer), end_of(transfer));
      if (thread_ == next_thread_) {
        ++next_thread_;
        write_name("thread_name", name);
      }
      write_transfer(rank, transfer);
    }
  }

  void write_transfer(Rank rank, const TracedTransfer& transfer) {
    const bool is_send = transfer.is_send != 0;
    const std::int64_t start = start_of(transfer);
    const std::string label(transfer.label.data(),
                            ::strnlen(transfer.label.data(), transfer.label.size()));
    if (transfer.is_task != 0) return write_slice(label, start, transfer.completed_ns);
    Json details{{"bytes", transfer.bytes},
                 {"channel", transfer.channel},
                 {"tag", transfer.is_internal != 0 ? "internal" : std::to_string(transfer.tag)}};
    if (transfer.error_code != 0)
      details["error"] = meaning_of(static_cast<ErrorCode>(transfer.error_code));
    write_slice(fmt::format("{} {}{}{}", is_send ? "send to" : "receive from", transfer.peer,
                            label.empty() ? "" : ": ", label),
                start, end_of(transfer), std::move(details));
    if (is_send) {
      write_slice("until confirmed", start, transfer.completed_ns);
    } else if (transfer.matched_ns != 0) {
      write_slice("until matched", start, transfer.matched_ns);
      write_slice("moving", transfer.matched_ns, transfer.completed_ns);
    }
    write_slice("in the ready queue", transfer.completed_ns, transfer.called_back_ns);

    const auto arrow = arrows_.find({is_send ? rank : transfer.peer, transfer.message_id});
    if (arrow == arrows_.end()) return;
    const std::int64_t arrival =
        transfer.matched_ns != 0 ? transfer.matched_ns : transfer.completed_ns;
    write({{"ph", is_send ? "s" : "f"},
           {"name", "message"},
           {"cat", "message"},
           {"id", arrow->second},
           {"bp", "e"},
           {"ts", us_between(origin_ns_, is_send ? start : arrival)}});
  }

  /// A step that was not seen to end is left out.
  void write_slice(const std::string& name, std::int64_t start_ns, std::int64_t end_ns,
                   Json details = {}) {
    if (end_ns < start_ns) return;
    Json event{{"ph", "X"},
               {"name", name},
               {"ts", us_between(origin_ns_, start_ns)},
               {"dur", us_between(start_ns, end_ns)}};
    if (!details.is_null()) event["args"] = std::move(details);
    write(std::move(event));
  }

  void write_name(const char* kind, const std::string& name) {
    write({{"ph", "M"}, {"name", kind}, {"args", {{"name", name}}}});
  }

  void write(Json event) {
    event["pid"] = process_;
    event["tid"] = thread_;
    // A label is cut to length, perhaps in the middle of a character.
    file_ << std::exchange(separator_, ",\n")
          << event.dump(-1, ' ', false, Json::error_handler_t::replace);
  }

  /// A `long double` holds any time exactly, and no rank's answer can make it overflow.
  static double us_between(long double from_ns, long double to_ns) {
    return static_cast<double>(to_ns - from_ns) / 1e3;
  }

  std::ostream& file_;
  const char* separator_ = "\n";
  std::int64_t origin_ns_ = std::numeric_limits<std::int64_t>::max();
  std::map<MessageKey, std::size_t> arrows_;
  std::size_t next_thread_;
  std::size_t process_ = 0;
  std::size_t thread_ = 0;
};

}  // namespace

void write_trace(Traces traces, std::ostream& file) {
  TraceWriter writer(traces, file);
  file << R"({"traceEvents":[)";
  for (Rank rank = 0; rank < traces.size(); ++rank)
    writer.write_rank(rank, std::move(traces[rank]));
  file << "\n]}\n";
}

}  // namespace landfall::cli::status

// Judges the records of one run. Exits with 0 if every rule holds, and with 1 if not.
// Usage: history_check FOLDER [unfinished]
// With `unfinished`, it only says whether a running job has requests that should yet complete.
#include <array>
#include <string>

#include "history/check/rules.hpp"

namespace landfall::scenario::history {
namespace {

struct Tally {
  u64 uses = 0;
  u64 breaches = 0;
};
std::map<std::string_view, Tally> tallies;

const char* name_of_kind(Kind kind) {
  constexpr std::array names{"none",    "send",         "receive",   "message",
                             "offer",   "subscription", "on_offer",  "drain",
                             "cancel",  "revoke",       "readmit",   "event",
                             "barrier", "allreduce",    "multicast", "receive_multicast",
                             "on_room", "refused"};
  return names.at(u8(kind));
}

void print(Request request) {
  fmt::print("     incarnation {} of rank {}, #{}: {}, channel {}, tag {}, peer {}, ranks {:x}, ",
             request.owner->id, request.owner->rank, request.record - request.owner->records.data(),
             request->kind == Kind::event ? word_for(request->event) : name_of_kind(request->kind),
             request->channel, request->tag, request->peer, request->ranks);
  fmt::print(
      "size {}, got {}, flags {}, refers to {}, called {:.4f}, {} {:.4f}, place {}, delivery {}\n",
      request->size, request->size_got, request->flags, request->refers_to,
      request->called_at / 1e9, request->completed() ? name_of(request->code) : "PENDING",
      request->queued_at / 1e9, request->queue_place, int(request->delivery));
}

/// Prints what the run contained, so that a reader sees what it has tested. Returns its records.
u64 print_counts(const Run& run) {
  std::map<std::string, u64> counts;
  u64 total = 0;
  for (const auto& [id, process] : run.incarnations) {
    for (const Record& record : process.records) {
      if (record.kind == Kind::none) continue;
      ++total;
      const std::string kind = name_of_kind(record.kind);
      ++counts[record.failed() ? fmt::format("{}:{}", kind, name_of(record.code)) : kind];
    }
    counts["(corrupt frames seen)"] += process.header->corrupt_frames;
    counts["(refusals)"] += process.header->refusals;
    counts["(control connections)"] += process.header->connections;
  }
  for (const Fault& fault : run.faults) {
    ++counts[(run.is_hard(fault) ? "hard fault:" : "fault:") + fault.kind];
  }
  for (const auto& [name, count] : counts) fmt::print("COUNT\t{}\t{}\n", name, count);
  return total;
}

int judge(const Run& run) {
  check_hangs(run);
  check_matching(run, check_delivery(run));
  for (const auto& [id, process] : run.incarnations) check_incarnation(run, process);
  check_collectives(run);

  u64 broken = 0;
  for (const auto& [name, tally] : tallies) {
    fmt::print("RULE\t{}\t{}\t{}\n", name, tally.uses, tally.breaches);
    if (tally.breaches > 0) ++broken;
  }
  const u64 records = print_counts(run);
  fmt::print("{} records, {} incarnations, {} faults, {} rules broken\n", records,
             run.incarnations.size(), run.faults.size(), broken);
  return broken > 0 ? 1 : 0;
}

}  // namespace

bool rule(const char* name, bool holds, std::initializer_list<Request> evidence,
          std::string_view remark) {
  Tally& tally = tallies[name];
  ++tally.uses;
  if (!holds && ++tally.breaches <= 3) {
    fmt::print("BROKEN {}: {}\n", name, remark);
    for (const Request request : evidence) {
      if (request) print(request);
    }
  }
  return holds;
}

}  // namespace landfall::scenario::history

int main(int argc, char** argv) {
  using namespace landfall::scenario::history;
  const Run run(argv[1]);
  if (argc > 2) return count_unfinished(run) > 0 ? 1 : 0;
  return judge(run);
}

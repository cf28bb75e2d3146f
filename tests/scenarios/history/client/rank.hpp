// The state of this process, and how it records requests.
#pragma once

#include <atomic>
#include <landfall/landfall.hpp>

#include "harness/timers.hpp"
#include "history/client/dice.hpp"
#include "history/record.hpp"

namespace landfall::scenario::history {

/// The shape of the load. Shares are in percent.
struct Settings {
  u64 seed = setting("SEED", 1);
  u64 incarnation = setting("INCARNATION", 1);
  i64 flows_per_slot = setting("FLOWS", 6);
  u64 longest_burst = setting("BURST", 3000);
  u64 largest_bytes = setting("LARGEST", 16 * mib);
  i64 most_held_bytes = setting("MOST_HELD", 256 * mib);
  /// An operation that is still pending after this long is cancelled.
  i64 reap_after = setting("REAP_MS", 14'000) * millisecond;
  double cancelled_share = setting("CANCELLED_SHARE", 10);
  double collective_share = setting("COLLECTIVE_SHARE", 40);
  double wildcard_share = setting("WILDCARD_SHARE", 25);
  double handler_share = setting("HANDLER_SHARE", 25);
  double common_tag_share = setting("COMMON_TAG_SHARE", 50);
  /// Of the flows of records, on `urgent_channel`.
  u64 urgent_share = setting("URGENT_SHARE", 0);
  double delayed_job_share = setting("DELAYED_JOB_SHARE", 0);
  unsigned workers = setting("WORKERS", 2);
  /// Damages buffers as a faulty library would, to show that the checks notice.
  bool sabotages = setting("SABOTAGE", 0) != 0;
};

inline constexpr u32 urgent_channel = 2;
inline constexpr u64 most_records = 1 << 22;

inline const Settings settings;
inline Header* header;
inline Record* records;
inline Control* control;
inline Options options;
inline Node* node;
inline ThreadPool* pool;
inline Timers timers;
inline std::atomic<i64> held_bytes;
inline std::atomic<i64> open_requests;
inline std::atomic<bool> is_stopping;

template <class Value>
std::atomic_ref<Value> atomic(Value& value) {
  return std::atomic_ref<Value>(value);
}

inline bool load_has_ended() { return atomic(control->is_quiet).load() != 0 || is_stopping; }
inline u64 all_ranks() { return (1ULL << node->size()) - 1; }
inline u32 index_of(const Record& record) { return &record - records; }
inline void note(Record& record, Flaw flaw) { atomic(record.flaws) |= flaw; }

/// Runs the action after the delay, on a posting thread or on a worker.
void run_anywhere(i64 delay, Timers::Action action);

/// Numbers and dates each job as it enters, and passes it on to `pool`.
ReadyQueue& recording_queue();
/// When the job that this thread is running entered the queue.
i64 current_job_queued_at();

Record& add_record(Kind kind, u32 channel = 0, u64 tag = 0);
/// The same, for a request that `complete` will end.
Record& open_record(Kind kind, u32 channel = 0, u64 tag = 0);
void complete(Record& record);
void complete(Record& record, const Completion& completion);

/// Lives for the length of the call that posts a request.
class Posting {
 public:
  explicit Posting(Record& record);
  ~Posting();

 private:
  Record& record_;
};

}  // namespace landfall::scenario::history

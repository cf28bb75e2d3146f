#include "history/client/rank.hpp"

#include <array>
#include <deque>
#include <mutex>
#include <string>
#include <utility>

namespace landfall::scenario::history {
namespace {

thread_local u64 job_place;
thread_local i64 job_queued_at;
thread_local int posts_in_progress;

class DatedJob final : public Job {
 public:
  DatedJob(Job* job, u64 place, i64 queued_at) : job_(job), place_(place), queued_at_(queued_at) {}

  void run() noexcept override {
    job_place = place_;
    job_queued_at = queued_at_;
    job_->run();
    ++atomic(header->jobs_run);
    delete this;
  }

 private:
  Job* job_;
  u64 place_;
  i64 queued_at_;
};

/// An urgent receive may have two jobs, of which the first to start runs its callback. So that the
/// callback gets the place of the first to enter, these jobs start in the order of their places.
class Turnstile {
 public:
  static void push(Batch batch) {
    Batch tickets;
    const std::scoped_lock lock(line_mutex_);
    while (Job* const job = batch.pop()) {
      line_.push_back(new DatedJob(job, ++atomic(header->jobs_pushed), now_ns()));
      tickets.push(new Ticket);
    }
    pool->push(std::move(tickets));
  }

  /// Once this thread's job has come to its callback.
  static void let_the_next_start() { turn_ = {}; }

 private:
  struct Ticket final : Job {
    void run() noexcept override {
      turn_ = std::unique_lock(turn_mutex_);
      std::unique_lock lock(line_mutex_);
      Job* const job = line_.front();
      line_.pop_front();
      lock.unlock();
      job->run();
      let_the_next_start();
      delete this;
    }
  };

  static inline std::mutex line_mutex_;
  static inline std::deque<Job*> line_;
  static inline std::mutex turn_mutex_;
  static inline thread_local std::unique_lock<std::mutex> turn_;
};

class RecordingQueue final : public ReadyQueue {
 public:
  void push(Batch batch) noexcept override {
    settings.urgent_share > 0 ? Turnstile::push(std::move(batch)) : pass_on(std::move(batch));
  }
  [[nodiscard]] std::size_t backlog() const noexcept override { return backlog_; }
  [[nodiscard]] unsigned worker_count() const noexcept override { return workers_; }

 private:
  static void pass_on(Batch batch) {
    const i64 time = now_ns();
    u64 place = atomic(header->jobs_pushed).fetch_add(batch.size());
    Batch prompt;
    while (Job* const job = batch.pop()) {
      Job* const dated = new DatedJob(job, ++place, time);
      if (dice.percent(settings.delayed_job_share)) {
        timers.after(dice.below(5 * millisecond), [dated] { pool->push(Batch(dated)); });
      } else {
        prompt.push(dated);
      }
    }
    if (!prompt.empty()) pool->push(std::move(prompt));
  }

  const unsigned workers_ = setting("REPORT_WORKERS", 1) != 0 ? settings.workers : 0;
  const std::size_t backlog_ = setting("BACKLOG", 0);
};

bool error_text_is_complete(const Record& record, const Completion& completion) {
  const auto has = [&](const std::string& words) {
    return completion.error.message.find(words) != std::string::npos;
  };
  if (!has(fmt::format("tag {}", record.tag))) return false;
  if (record.kind != Kind::offer && !has("lbl")) return false;
  if (record.code == ErrorCode::too_large) return has(std::to_string(completion.size));
  if (record.code == ErrorCode::peer_lost) return has(fmt::format("rank {}", completion.peer));
  return record.code != ErrorCode::revoked || has("revoked the channel");
}

void check_fields(Record& record, const Completion& completion) {
  const bool fits_send = completion.peer == record.peer && completion.size == record.size;
  if (completion.tag != record.tag || (record.kind == Kind::send && !fits_send)) {
    note(record, wrong_fields);
  }
  if (completion.ok() || error_text_is_complete(record, completion)) return;
  note(record, poor_error_text);
  static std::atomic<int> logged;
  if (logged++ < 5) log_line("poor text #{}: {}", index_of(record), completion.error.message);
}

/// Logs the first few errors of each code, and more of those of collectives.
void log_error(const Record& record, const Error& error) {
  static std::array<std::atomic<int>, 256> by_code;
  static std::atomic<int> of_collectives;
  if (by_code[u8(error.code)]++ < 8 || (record.is_collective() && of_collectives++ < 300)) {
    log_line("#{} channel {}: {}", index_of(record), record.channel, error.message);
  }
}

}  // namespace

void run_anywhere(i64 delay, Timers::Action action) {
  if (dice.percent(30)) action = [action] { pool->submit(action); };
  timers.after(delay, std::move(action));
}

ReadyQueue& recording_queue() {
  static RecordingQueue queue;
  return queue;
}

i64 current_job_queued_at() { return job_queued_at; }

Record& add_record(Kind kind, u32 channel, u64 tag) {
  const u64 index = atomic(header->records)++;
  if (index >= most_records) give_up("the file of records is full");
  Record& record = records[index];
  record.channel = channel;
  record.tag = tag;
  record.called_at = now_ns();
  atomic(record.kind).store(kind);
  return record;
}

Record& open_record(Kind kind, u32 channel, u64 tag) {
  ++open_requests;
  return add_record(kind, channel, tag);
}

void complete(Record& record) {
  Turnstile::let_the_next_start();
  if (posts_in_progress > 0) note(record, ran_inside_post);
  // These two kinds complete inside another job, so they have no time of entry of their own.
  record.queued_at = record.is_handler() || record.is_collective() ? now_ns() : job_queued_at;
  record.queue_place = job_place;
  ++atomic(record.completions);
  --open_requests;
}

void complete(Record& record, const Completion& completion) {
  record.code = completion.error.code;
  record.delivery = completion.delivery;
  record.size_got = completion.size;
  record.ready_at = nanoseconds_of(completion.ready_at);
  if (!record.is(Kind::send, Kind::readmit)) record.peer = completion.peer;
  if (record.is_transfer() || record.kind == Kind::offer) check_fields(record, completion);
  if (!completion.ok()) log_error(record, completion.error);
  complete(record);
}

Posting::Posting(Record& record) : record_(record) { ++posts_in_progress; }

Posting::~Posting() {
  --posts_in_progress;
  record_.returned_at = now_ns();
}

}  // namespace landfall::scenario::history

#include <deque>
#include <mutex>
#include <thread>

#include "hosts.hpp"
#include "landfall/adapters/openmp.hpp"

namespace landfall::timing {
namespace {

/// Every operation costs a detached task, and a dependent one that runs its callback. A program
/// would know which block each task needs; here the n-th pair of tasks takes the n-th completion.
class OpenMp {
 public:
  explicit OpenMp(int workers) : team_([this, workers] { run_team(workers); }) {}

  ~OpenMp() {
    pool_.reset();
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    for (Pair* pair : awaiting_completion_) pair->transfer.callback()({});
  }

  ReadyQueue& queue() { return *pool_; }

  void send(const Channel& channel, Rank destination, Tag tag, ConstBuffer block,
            std::int32_t priority, Callback callback) {
    channel.send(destination, tag, block, through_team(std::move(callback)),
                 {.priority = priority});
  }
  void receive(const Channel& channel, Rank source, Tag tag, MutableBuffer buffer,
               std::int32_t priority, Callback callback) {
    channel.receive(source, tag, buffer, through_team(std::move(callback)), {.priority = priority});
  }

 private:
  struct Pair {
    openmp::Transfer transfer;
    Callback callback;
  };

  Callback through_team(Callback callback) {
    return [this, callback = std::move(callback)](Completion done) mutable {
      Pair* const pair = meet(awaiting_completion_, awaiting_tasks_);
      pair->callback = std::move(callback);
      pair->transfer.callback()(std::move(done));
    };
  }

  /// The oldest pair that the other side has begun, or else a new one. Null once there are no more.
  Pair* meet(std::deque<Pair*>& theirs, std::deque<Pair*>& mine) {
    const std::lock_guard lock(mutex_);
    if (theirs.empty()) return stopping_ ? nullptr : mine.emplace_back(new Pair);
    Pair* const pair = theirs.front();
    theirs.pop_front();
    return pair;
  }

  void run_team(int workers) {
#pragma omp parallel num_threads(workers)
#pragma omp single
    {
      openmp::Throttle throttle;
      while (Pair* const pair = meet(awaiting_tasks_, awaiting_completion_)) {
        const auto admitted = throttle.admit(2);
        omp_event_handle_t event{};
#pragma omp task detach(event) depend(out : *pair)
        pair->transfer.fulfil_when_done(event, admitted);
#pragma omp task depend(in : *pair)
        {
          if (pair->callback) pair->callback(pair->transfer.completion());
          delete pair;
        }
      }
    }
  }

  std::mutex mutex_;
  std::deque<Pair*> awaiting_completion_;
  std::deque<Pair*> awaiting_tasks_;
  bool stopping_ = false;
  std::optional<ThreadPool> pool_{std::in_place, 1, WorkerClass::normal};
  std::jthread team_;
};

}  // namespace

std::unique_ptr<replay::Messenger> join_on_openmp(int workers) {
  return std::make_unique<Hosted<OpenMp>>(workers);
}

}  // namespace landfall::timing

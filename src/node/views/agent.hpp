#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "landfall/options.hpp"
#include "landfall/view.hpp"
#include "node/views/notices.hpp"
#include "os/descriptor.hpp"
#include "os/thread.hpp"
#include "wire/greeting.hpp"
#include "wire/view_report.hpp"

namespace landfall::detail {

class Core;

/// A node's dealings with the job's keeper. They take a thread, `lf-views`, which `pledge` or the
/// first request starts. Any thread may make requests, and each completes once, through the ready
/// queue.
class ViewAgent {
 public:
  /// `job` needs only what names the job and its keeper. `entries` are those that `join` has seen.
  ViewAgent(Core& core, Options job, const wire::Secret& secret, const wire::Member& self,
            std::string entries)
      : job(std::move(job)),
        secret(secret),
        self(self),
        core_(core),
        entries_(std::move(entries)) {}

  /// Begins to report, so that the keeper and this process can each see the other end. It waits a
  /// moment for the first answers. A replacement calls `keeper` first.
  void pledge(const std::optional<wire::Endpoint>& keeper);
  /// Has a report made soon, whose answer may renew this process's lease.
  void ask_for_lease();
  void ask_for_view(Function<void(NextView)> callback);
  void commit(wire::Commit commit, Callback callback);
  /// This process's copies of the checkpoint whose commit has that note, if it keeps any in memory.
  using CopiesOf = std::function<std::optional<wire::KeptCopies>(std::string_view note)>;
  /// It is called on the thread `lf-views`, between views.
  void report_copies(CopiesOf copies_of) {
    const std::scoped_lock lock(mutex_);
    copies_of_ = std::move(copies_of);
  }
  /// Fails what is pending, and all later requests, with `closed`.
  void stop();
  /// Whether a keeper has taken a report since the first request.
  [[nodiscard]] bool has_reported() const { return has_reported_; }
  /// Whether a `next_view` is pending.
  [[nodiscard]] bool awaits_view() const { return askers_ > 0; }
  /// Whether a plan has dismissed this process, so that the job needs nothing that it holds.
  [[nodiscard]] bool has_left_as_planned() const { return has_left_as_planned_; }

  Notices notices;
  const Options job;
  const wire::Secret secret;
  const wire::Member self;

 private:
  class Reporter;

  struct PendingCommit {
    wire::Commit commit;
    Callback callback;
  };

  struct Requests {
    std::vector<Function<void(NextView)>> askers{};
    std::deque<PendingCommit> commits{};

    [[nodiscard]] bool empty() const { return askers.empty() && commits.empty(); }
    void append(Requests later);
  };

  /// With the mutex held.
  void start_thread();
  void note_pledge();
  void submit(Requests requests);
  void fail(Requests requests, const Error& error);
  /// Queues `work` behind every completion that the engine has decided.
  template <typename Result>
  void complete(Function<void(Result)> callback, Result result) {
    const std::thread::id sleeper = callback.sleeper();
    queue(sleeper, [callback = std::move(callback), result = std::move(result)]() mutable {
      callback(std::move(result));
    });
  }
  void queue(std::thread::id sleeper, Function<void()> work);
  void wake();
  /// With the mutex held.
  void ring();

  Core& core_;
  std::string entries_;  ///< Until the thread takes them.
  std::atomic<bool> has_reported_ = false;
  std::atomic<bool> has_left_as_planned_ = false;
  std::atomic<unsigned> askers_ = 0;
  std::mutex mutex_;
  std::condition_variable changed_;
  Requests submitted_;
  CopiesOf copies_of_;
  std::optional<wire::Endpoint> first_keeper_;
  bool has_tried_to_pledge_ = false;
  bool is_woken_ = false;
  bool wants_a_lease_ = false;
  os::Descriptor bell_;  ///< Readable while `is_woken_`, for a thread that also waits for a socket.
  std::atomic<bool> is_stopped_ = false;
  std::once_flag joined_;
  os::Thread thread_;
};

}  // namespace landfall::detail

#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>

#include "net/control_loop.hpp"
#include "node/observing/work_meter.hpp"
#include "os/thread.hpp"
#include "wire/observation.hpp"

namespace landfall::detail {

/// Looks at a node about 100 times a second, for `landfall top`: whom it waits for, whether a
/// worker is free, and which links have a queue. Its thread exists only while someone keeps asking.
class Sampler {
 public:
  Sampler(net::ControlLoop& loop, const WorkMeter& work) : loop_(loop), work_(work) {}

  /// The answer to `Question::activity`. Call it within a turn.
  std::string report(protocol::Engine& engine);
  /// Call it once the loop has ended.
  void stop();

 private:
  /// A job in the ready queue, which shows how long a callback would wait there.
  struct Probe {
    Clock::time_point queued_at = Clock::now();
    std::atomic<Clock::duration> waited = Clock::duration::max();
    std::atomic<pid_t> worker = 0;
  };

  void keep_sampling(int crowding);
  void run(int crowding);
  void sample(protocol::Engine& engine, bool is_worker_awake, bool is_any_awake);
  void sample_workers(protocol::Ledger& ledger);

  net::ControlLoop& loop_;
  const WorkMeter& work_;

  // Used within turns.
  wire::Activity activity_;
  bool was_waiting_ = false;
  std::map<Rank, std::uint64_t> awaited_;
  std::shared_ptr<Probe> probe_;

  std::atomic<pid_t> worker_ = 0;  // The thread that ran the last probe.
  std::atomic<bool> is_sample_posted_ = false;
  std::mutex mutex_;
  std::condition_variable wake_;
  Clock::time_point until_{};
  bool is_running_ = false;
  os::Thread thread_;
};

}  // namespace landfall::detail

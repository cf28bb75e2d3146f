#include "node/observing/work_meter.hpp"

#include "scheduling/worker_thread.hpp"

namespace landfall::detail {

using namespace std::chrono_literals;

void WorkMeter::add(std::chrono::nanoseconds expected, std::chrono::nanoseconds spent) noexcept {
  if (expected <= 0ns || spent < 0ns) return;
  static std::atomic<std::size_t> threads = 0;
  thread_local const std::size_t own = threads++;
  Stripe& stripe = stripes_[own % stripes_.size()];
  stripe.expected_ns.fetch_add(expected.count(), std::memory_order_relaxed);
  stripe.spent_ns.fetch_add(spent.count(), std::memory_order_relaxed);
}

wire::Work WorkMeter::sums() const {
  wire::Work sums{.elapsed_ns = static_cast<std::uint64_t>(Clock::now().time_since_epoch() / 1ns)};
  for (const Stripe& stripe : stripes_) {
    sums.expected_ns += stripe.expected_ns;
    sums.spent_ns += stripe.spent_ns;
  }
  return sums;
}

WorkMeter::Reader::Reader(const WorkMeter& meter) : meter_(meter), sums_(meter.sums()) {
  wire::Work earlier;
  if (sums_.has_tasks()) add_waits(earlier);
}

wire::Work WorkMeter::Reader::lap() {
  const wire::Work sums = meter_.sums();
  wire::Work work = sums - sums_;
  if (!work.has_tasks()) return {};
  sums_ = sums;
  add_waits(work);
  return work;
}

void WorkMeter::Reader::add_waits(wire::Work& work) {
  std::map<pid_t, os::ThreadTimes> threads;
  std::chrono::nanoseconds landfalls{};
  std::chrono::nanoseconds busiest{};
  os::ThreadTimes programs;
  for (const os::ThreadAccount& thread : os::accounts_of_threads()) {
    threads[thread.id] = thread.times;
    const os::ThreadTimes times = thread.times - threads_[thread.id];
    if (times.running < 0ns || times.waiting < 0ns) continue;  // Its id has been used again.
    if (thread.name.starts_with("lf-") && thread.name != scheduling::worker_thread_name) {
      landfalls += times.running;
    } else {
      programs += times;
      busiest = std::max(busiest, times.running);
    }
  }
  threads_ = std::move(threads);
  work.waited_ns = programs.waiting.count();
  work.crowded_ns = landfalls.count();
  work.ran_ns = programs.running.count();
  work.busiest_ns = busiest.count();
  work.share_cores(meter_.cores_, work.ran_ns, work.busiest_ns);
}

}  // namespace landfall::detail

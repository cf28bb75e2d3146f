#include "bench/harness/session.hpp"

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <latch>
#include <numeric>
#include <thread>

#include <fmt/format.h>

#include "bench/harness/ring_queue.hpp"
#include "os/affinity.hpp"
#include "replay/run/task_clock.hpp"

namespace landfall::bench {
namespace {

using namespace std::chrono_literals;

/// Long enough for the start time to reach every rank of a large job on a crowded host.
constexpr std::int64_t start_delay_ns = 30'000'000;
constexpr std::uint64_t busy_task_us = 500;

/// Runs callbacks on the thread that completes them.
class InlineQueue final : public ReadyQueue {
 public:
  void push(Batch batch) noexcept override { batch.run_all(); }
};

/// The first ranks of a job, as if they were all of it.
class FirstRanks final : public replay::Messenger {
 public:
  FirstRanks(Messenger& job, Rank size) : job_(job), size_(size) {}

  [[nodiscard]] Rank rank() const override { return job_.rank(); }
  [[nodiscard]] Rank size() const override { return size_; }
  void send(Rank destination, Tag tag, ConstBuffer block, std::int32_t priority,
            Callback callback) override {
    job_.send(destination, tag, block, priority, std::move(callback));
  }
  void receive(Rank source, Tag tag, MutableBuffer buffer, std::int32_t priority,
               Callback callback) override {
    job_.receive(source, tag, buffer, priority, std::move(callback));
  }

 private:
  Messenger& job_;
  Rank size_;
};

/// Each job holds its worker until all have one, so every worker runs exactly one.
void pin_workers(ReadyQueue& queue, unsigned workers) {
  const std::vector<unsigned> cores = os::allowed_cores();
  const auto pinned = std::make_shared<std::latch>(workers);
  for (unsigned worker = 0; worker < workers; ++worker) {
    queue.push(Batch(Job::from([pinned, core = cores[worker % cores.size()]] {
      os::pin_this_thread(core);
      pinned->arrive_and_wait();
    })));
  }
  pinned->wait();
}

std::unique_ptr<ReadyQueue> make_queue(const Parameters& p) {
  if (p.workers == 0) return std::make_unique<InlineQueue>();
  std::unique_ptr<ReadyQueue> queue;
  if (p.queue == "ring") {
    queue = std::make_unique<RingQueue>(p.workers, p.scheduling_class());
  } else {
    queue = std::make_unique<ThreadPool>(p.workers, p.scheduling_class());
  }
  if (p.pin.value_or(false)) pin_workers(*queue, p.workers);
  return queue;
}

}  // namespace

void give_up(std::string_view reason) {
  fmt::print(stderr, "bench: {}\n", reason);
  std::_Exit(EXIT_FAILURE);
}

bool succeeded(const Completion& completion) {
  const ErrorCode code = completion.error.code;
  if (code == ErrorCode::closed || code == ErrorCode::peer_left) return false;
  if (code != ErrorCode::ok) give_up(completion.error.message);
  return true;
}

struct Countdown::State {
  std::atomic<std::uint64_t> left{0};
  std::promise<void> reached{};
  std::future<void> zero = reached.get_future();
};

Countdown::Countdown(std::uint64_t count) : state_(std::make_shared<State>()) {
  state_->left = count;
  if (count == 0) state_->reached.set_value();
}

void Countdown::arrive() {
  const std::shared_ptr<State> state = state_;
  if (--state->left == 0) state->reached.set_value();
}

void Countdown::wait() const { state_->zero.wait(); }

Session::Session(const System& system, const Parameters& parameters)
    : parameters_(parameters),
      queue_(make_queue(parameters)),
      messenger_(system.join(*queue_)),
      rank_(messenger_->rank()),
      living_ranks_(messenger_->size()) {
  if (parameters.queue == "cooperating" && parameters.workers > 0) {
    static_cast<ThreadPool&>(*queue_).cooperate([this] { return messenger_->make_idle_wait(); });
  }
  if (parameters.urgent_channel) messenger_->open_urgent_channel();
  if (is_idle()) return;
  team_view_ = std::make_unique<FirstRanks>(*messenger_, parameters.active_ranks());
  team_ = std::make_unique<replay::Team>(*team_view_);
}

Session::~Session() = default;

void Session::shrink_team(Rank ranks) {
  living_ranks_ = ranks;
  team_view_ = std::make_unique<FirstRanks>(*messenger_, ranks);
  team_ = std::make_unique<replay::Team>(*team_view_);
}

void Session::sleep_until(std::int64_t ns) const {
  std::this_thread::sleep_until(Clock::time_point(std::chrono::nanoseconds(ns) - clock_.offset));
}

void Session::renew_clock() {
  const replay::JobClock renewed = team_->synchronize_clocks();
  const bool had_estimate = clock_.error > 0ns;
  const auto drift = had_estimate ? std::chrono::abs(renewed.offset - clock_.offset) : 0ns;
  clock_error_ = std::max(clock_error_, renewed.error + drift);
  clock_ = renewed;
}

std::int64_t Session::start_together() {
  renew_clock();
  team_->barrier();
  const std::int64_t start_ns = team_->broadcast(now_ns() + start_delay_ns);
  sleep_until(start_ns - start_delay_ns / 30);
  usage_at_start_ = Usage::so_far();
  sleep_until(start_ns);
  task_ns_ = 0;
  return start_ns;
}

double Session::clock_error_us() {
  renew_clock();
  const auto worst = team_->reduce(
      clock_error_, [](auto& into, const auto& other) { into = std::max(into, other); });
  return std::chrono::duration<double, std::micro>(worst).count();
}

std::vector<Usage> Session::gather_usage() {
  // Rank 0 is the last to finish, and the others' threads may be working for it until then.
  team_->broadcast(std::byte{});
  return team_->gather(Usage::so_far() - usage_at_start_);
}

void Session::occupy_workers() {
  occupied_ = parameters_.workers > 0;
  for (unsigned worker = 0; worker < parameters_.workers; ++worker) compute();
}

void Session::compute() {
  if (finished_) return;
  submit([this] {
    const std::chrono::nanoseconds work =
        std::chrono::microseconds(parameters_.work_us > 0 ? parameters_.work_us : busy_task_us);
    replay::TaskClock().spin_until(work, [] { return false; });
    task_ns_ += work.count();
    if (TaskEpilogue* const epilogue = epilogue_) epilogue->after_task();
    compute();
  });
}

void Session::finish() {
  finished_ = true;
  FirstRanks living(*messenger_, living_ranks_);
  replay::Team everyone(living);
  // Idle ranks first wait for rank 0, so that they send nothing while the others measure.
  everyone.broadcast(std::byte{});
  everyone.barrier();
}

Figures cores_used(const std::vector<Usage>& usage, double seconds) {
  const Usage senders = std::accumulate(usage.begin() + 1, usage.end(), Usage{});
  const double sender_seconds = seconds * static_cast<double>(usage.size() - 1);
  return {{"receiver", usage.front().total / seconds},
          {"receiver_progress", usage.front().progress / seconds},
          {"sender", senders.total / sender_seconds},
          {"sender_progress", senders.progress / sender_seconds}};
}

}  // namespace landfall::bench

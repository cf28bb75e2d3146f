// What each ready queue can do with no network: see journal/ready-queues.md.
#include <oneapi/tbb/global_control.h>
#include <semaphore.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <iostream>
#include <latch>
#include <map>
#include <thread>

#include <fmt/format.h>

#include "bench/layers/timing.hpp"
#include "landfall/adapters/onetbb.hpp"
#include "landfall/adapters/openmp.hpp"
#include "landfall/job_stack.hpp"
#include "landfall/thread_pool.hpp"
#include "replay/run/task_clock.hpp"

namespace landfall::timing {
namespace {

using namespace std::chrono_literals;

struct Load {
  int workers = 24;
  unsigned pushers = 0;
  unsigned work_us = 150;
  unsigned chains = 6000;
  double seconds = 0.5;
};

/// Chains of tasks. As on a fat rank, each task also makes two callbacks that do nothing.
class Chains {
 public:
  Chains(ReadyQueue& queue, const Load& load)
      : queue_(queue), load_(load), running_(load.chains), outboxes_(load.pushers) {}

  /// Returns how many tasks end in a second.
  double measure() {
    std::vector<std::jthread> pushers;
    for (Outbox& outbox : outboxes_) {
      pushers.emplace_back([&](const std::stop_token& stop) {
        for (; !stop.stop_requested(); std::this_thread::sleep_for(200us)) {
          if (!outbox.jobs.empty()) queue_.push(outbox.jobs.take());
        }
      });
    }
    for (unsigned chain = 0; chain < load_.chains; ++chain) follow(chain, 0);
    const std::chrono::duration<double> length(load_.seconds);
    std::this_thread::sleep_for(length / 2);
    const Clock::time_point start = Clock::now();
    stage_ = Stage::counted;
    std::this_thread::sleep_for(length);
    stage_ = Stage::over;
    const double seconds = bench::seconds_since(start);
    running_.wait();
    return static_cast<double>(tasks_) / seconds;
  }

 private:
  enum class Stage { warming, counted, over };
  struct alignas(64) Outbox {
    JobStack jobs;
  };

  void follow(unsigned chain, std::uint64_t counted) {
    Batch jobs(Job::from({}));
    jobs.push(Job::from({}));
    jobs.push(Job::from([this, chain, counted] { run_task(chain, counted); }));
    if (outboxes_.empty()) return queue_.push(std::move(jobs));
    outboxes_[chain % outboxes_.size()].jobs.push(std::move(jobs));
  }

  void run_task(unsigned chain, std::uint64_t counted) {
    replay::TaskClock().spin_until(std::chrono::microseconds(load_.work_us), [] { return false; });
    const Stage stage = stage_;
    if (stage != Stage::over) return follow(chain, counted + (stage == Stage::counted ? 1 : 0));
    tasks_ += counted;
    running_.count_down();
  }

  ReadyQueue& queue_;
  Load load_;
  std::atomic<Stage> stage_{Stage::warming};
  std::latch running_;
  std::atomic<std::uint64_t> tasks_{0};
  std::vector<Outbox> outboxes_;
};

/// The median time from a push into an idle queue until the last of its jobs has begun.
double start_us(ReadyQueue& queue, int jobs, std::chrono::microseconds work) {
  sem_t ended;
  sem_init(&ended, 0, 0);
  std::vector<Clock::time_point> starts(jobs);
  std::vector<double> waits;
  for (const auto end = Clock::now() + 300ms; Clock::now() < end;) {
    std::this_thread::sleep_for(100us);
    Batch batch;
    for (Clock::time_point& start : starts) {
      batch.push(Job::from([&] {
        start = Clock::now();
        replay::TaskClock().spin_until(work, [] { return false; });
        sem_post(&ended);
      }));
    }
    const Clock::time_point pushed = Clock::now();
    queue.push(std::move(batch));
    for (int left = jobs; left > 0;) left -= sem_wait(&ended) == 0 ? 1 : 0;
    waits.push_back(std::chrono::duration<double>(std::ranges::max(starts) - pushed).count() * 1e6);
  }
  return bench::quantile(waits, 0.5);
}

using Use = std::function<void(ReadyQueue&)>;

void with_pool(int workers, const Use& use) {
  ThreadPool pool(workers);
  use(*pool.shared_state());
}

void with_onetbb(int workers, const Use& use) {
  const tbb::global_control threads(tbb::global_control::max_allowed_parallelism, workers + 1);
  tbb::task_arena arena(workers, 0);
  onetbb::ArenaQueue queue(arena);
  use(*queue.shared_state());
}

void with_openmp(int workers, const Use& use) {
  openmp::TeamQueue queue;
  std::jthread user;
  const auto start = [&](const openmp::Finish& finish) {
    user = std::jthread([&, finish] {
      use(*queue.shared_state());
      finish({});
    });
  };
  queue.run(start, workers + 1);
}

void report(ReadyQueue& queue, Load load) {
  const auto tasks_per_s = [&](unsigned work_us, unsigned pushers) {
    load.work_us = work_us;
    load.pushers = pushers;
    return Chains(queue, load).measure();
  };
  for (const unsigned pushers : {0U, 4U}) {
    fmt::print("{} push: busy", pushers == 0 ? "workers" : "4 threads");
    for (const unsigned work_us : {150U, 50U, 10U})
      fmt::print(" {:.1f}%", tasks_per_s(work_us, pushers) * work_us / 1e4 / load.workers);
    fmt::print(", {:.1f} M empty jobs/s; ", tasks_per_s(0, pushers) * 3 / 1e6);
  }
  fmt::print("start of one {:.0f} us, of all {:.0f} us\n", start_us(queue, 1, 10us),
             start_us(queue, load.workers, 3ms));
}

}  // namespace
}  // namespace landfall::timing

int main(int argc, char** argv) try {
  using namespace landfall::timing;
  CLI::App app("Times a ready queue alone, with tasks of 150, 50 and 10 us, and with empty ones.");
  const std::map<std::string, void (*)(int, const Use&)> queues{
      {"pool", with_pool}, {"onetbb", with_onetbb}, {"openmp", with_openmp}};
  std::string name;
  Load load;
  app.add_option("queue", name)->required()->check(CLI::IsMember(queues));
  app.add_option("--workers", load.workers)->check(CLI::PositiveNumber);
  app.add_option("--chains", load.chains, "Tasks that are ready at once");
  app.add_option("--seconds", load.seconds, "For each figure");
  CLI11_PARSE(app, argc, argv);
  queues.at(name)(load.workers, [&](landfall::ReadyQueue& queue) { report(queue, load); });
} catch (const std::exception& failure) {
  std::cerr << failure.what() << '\n';
  return 1;
}

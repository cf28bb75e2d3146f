#include "chaos/workload/workload.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>
#include <future>
#include <optional>
#include <thread>

#include "chaos/workload/initiator.hpp"
#include "chaos/workload/sampling.hpp"
#include "chaos/workload/services.hpp"
#include "chaos/workload/shelf.hpp"
#include "landfall/ordered_queue.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::chaos {
namespace {

constexpr std::chrono::milliseconds tick_interval{1};
constexpr Micros idle_enough_us = 300 * millisecond;
/// Longer than the checker's limit for a hang.
constexpr Micros drain_timeout_us = 25 * second;

/// No budget covers pending operations, so each gets this much, including the workload's own state.
constexpr std::uint64_t bytes_per_operation = 1 << 10;

std::atomic<bool> asked_to_leave = false;

/// Half of the processes run with the defaults, and the rest with limits that are easily reached.
Options draw_options(Options options, Random& random) {
  if (random.one_in(2)) {
    options.early_budget_bytes = random.spread(256 << 10, 16 << 20);
    options.copy_budget_bytes = random.spread(32 << 10, 1 << 20);
    options.eager_bytes = random.pick<std::uint32_t>({1 << 10, 32 << 10, 128 << 10});
    options.progress_threads = random.between(2, 4);
  }
  options.log_sink = [](LogLevel, std::string_view line) {
    fmt::print(stderr, "{:.6f} log: {}\n", in_seconds(now_us()), line);
  };
  fmt::print(stderr, "early budget {}, copy budget {}, eager {}, threads {}\n",
             options.early_budget_bytes, options.copy_budget_bytes, options.eager_bytes,
             options.progress_threads);
  return options;
}

/// One rank's workload. Everything here runs on the worker.
class Workload {
 public:
  Workload(const Node& node, Recorder& recorder, const Options& options, const Load& load,
           unsigned incarnation)
      : context_{node, recorder, Random(Plan::first_id(load.seed, node.rank(), incarnation))},
        initiator_(context_, peers_, exchanges_, load, incarnation),
        shelf_(context_, peers_, load, incarnation),
        until_us_(load.until_us),
        allowed_bytes_(options.early_budget_bytes + options.copy_budget_bytes +
                       Services::limits.bytes + Exchanges::notice_limits.bytes +
                       shelf_.memory_bytes()) {}

  /// Returns false when it is time to close.
  bool tick(Micros queued_us) {
    context_.recorder.begin_turn(queued_us);
    const Micros time_us = now_us();
    if (time_us < until_us_) {
      initiator_.start_due_plans();
      shelf_.start_due_work();
    }
    context_.timers.run_due();
    services_.keep_receives_posted();
    context_.transfers.inspect_finished(time_us);
    if (time_us >= next_sample_us_) take_sample();

    if (time_us < until_us_ || context_.recorder.awaited() > 0 || !context_.timers.empty())
      busy_us_ = time_us;
    const bool gives_up = time_us > until_us_ + drain_timeout_us;
    context_.closing =
        asked_to_leave || peers_.was_replaced() || gives_up || time_us > busy_us_ + idle_enough_us;
    if (!context_.closing) return true;
    context_.posters.catch_up();
    context_.recorder.note_step(Happening::closing);
    return false;
  }

  void finish(Micros closed_us) {
    context_.transfers.inspect_finished(never);
    context_.recorder.note_step(Happening::closed, 0, closed_us);
  }

 private:
  void take_sample() {
    next_sample_us_ = now_us() + second;
    context_.node.inspect([this](const Snapshot& snapshot) {
      const std::uint64_t own_bytes = context_.recorder.most_awaited() * bytes_per_operation;
      context_.recorder.sample(sample_resources(snapshot, allowed_bytes_ + own_bytes));
      show_pending(snapshot);
    });
  }

  /// The node's own view of whatever is overdue is the first clue to a hang.
  static void show_pending(const Snapshot& snapshot) {
    int shown = 0;
    for (const PendingOperation& pending : snapshot.oldest) {
      const bool may_wait = !pending.is_send && pending.tag == any_source_tag;
      if (may_wait || pending.age < std::chrono::seconds(12) || ++shown > 4) continue;
      fmt::print(stderr, "{:.6f} overdue: {} with ranks {}, channel {}, tag {:#x}, {} bytes: {}\n",
                 in_seconds(now_us()), pending.is_send ? "send" : "receive",
                 fmt::join(pending.peers, " "), pending.channel, pending.tag, pending.size,
                 pending.stage);
    }
  }

  Context context_;
  Peers peers_{context_};
  Exchanges exchanges_{context_, peers_};
  Services services_{context_, peers_};
  Initiator initiator_;
  Shelf shelf_;
  Micros until_us_;
  std::uint64_t allowed_bytes_;
  Micros next_sample_us_ = 0;
  Micros busy_us_ = now_us();
};

/// Runs `task` on the worker, behind all that is queued, and waits for its result.
template <typename Task>
auto on_worker(ReadyQueue& worker, Task task) {
  std::packaged_task<decltype(task())()> job(std::move(task));
  auto result = job.get_future();
  worker.push(Batch(Job::from(std::move(job))));
  return result.get();
}

}  // namespace

void run_workload(const Load& load, const std::filesystem::path& folder) {
  return_freed_memory_promptly();
  std::signal(SIGTERM, [](int) { asked_to_leave = true; });
  Options options = Options::from_environment();
  if (options.size > most_ranks) {
    throw std::invalid_argument(fmt::format("the workload takes at most {} ranks", most_ranks));
  }
  create_directories(folder);
  const unsigned incarnation = count_incarnations(folder, options.rank);
  Random random(~Plan::first_id(load.seed, options.rank, incarnation));
  options = draw_options(options, random);

  // With several threads, the ordered queue moves among them. A lost wake-up then shows as a hang.
  const unsigned threads = random.pick<unsigned>({1, 4});
  ThreadPool pool(threads, WorkerClass::normal);
  OrderedQueue ordered(pool);
  ReadyQueue& worker = threads == 1 ? static_cast<ReadyQueue&>(pool) : ordered;
  Recorder recorder(IncarnationFiles(folder, options.rank, incarnation), worker,
                    random.pick<std::size_t>({0, 0, 1, 8}));
  std::optional<Node> node;
  std::optional<Workload> workload;
  // In one job, so that no callback runs before the handlers are in place.
  on_worker(worker, [&] {
    recorder.note_step(Happening::started,
                       static_cast<std::uint32_t>(options.peer_timeout.count()));
    node.emplace(Node::join(options, recorder));
    recorder.note_step(Happening::joined, node->generation());
    if (random.one_in(2)) pool.cooperate([&] { return node->make_idle_wait(); });
    workload.emplace(*node, recorder, options, load, incarnation);
  });
  while (on_worker(worker, [&, queued_us = now_us()] { return workload->tick(queued_us); })) {
    std::this_thread::sleep_for(tick_interval);
  }
  node->close();
  on_worker(worker, [&, closed_us = now_us()] { workload->finish(closed_us); });
  // A collective or an `on_room` is queued only when the callback of a transfer runs.
  const Micros deadline_us = now_us() + second;
  while (on_worker(worker, [&] { return recorder.awaited() > 0; }) && now_us() < deadline_us) {
    std::this_thread::sleep_for(tick_interval);
  }
}

}  // namespace landfall::chaos

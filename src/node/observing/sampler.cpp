#include "node/observing/sampler.hpp"

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <random>
#include <set>

#include "net/progress_thread.hpp"
#include "protocol/base/other_waits.hpp"
#include "scheduling/worker_thread.hpp"

namespace landfall::detail {
namespace {

using namespace std::chrono_literals;
using protocol::Engine;
using protocol::Operation;

/// A worker that sleeps takes a callback sooner than this.
constexpr auto prompt_callback = 1ms;
constexpr std::size_t most_operations_looked_at = 256;
constexpr std::size_t most_workers_looked_at = 64;
constexpr std::size_t samples_a_lap = 25;

bool is_left_standing(const Operation& operation, Engine& engine) {
  const protocol::Ledger& ledger = engine.ledger();
  return protocol::is_left_standing(engine.wall_time() - operation.posted_at,
                                    ledger.last_order() - operation.order, ledger.open_count());
}

/// A worker with short tasks runs callbacks promptly however much work it has, but it never sleeps.
bool is_awake(pid_t thread) {
  std::string line;
  std::getline(std::ifstream("/proc/self/task/" + std::to_string(thread) + "/stat"), line);
  return line.substr(line.rfind(')') + 1).starts_with(" R");
}

/// A worker that stays in one long task takes no probe, so those of Landfall's own queues are found
/// by their name.
std::set<pid_t> named_workers() {
  std::set<pid_t> workers;
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end;
       task != end && workers.size() < most_workers_looked_at; task.increment(error)) {
    std::string name;
    std::getline(std::ifstream(task->path() / "comm"), name);
    if (name == scheduling::worker_thread_name) workers.insert(std::stoi(task->path().filename()));
  }
  return workers;
}

/// The ranks of one host take 6,400 samples a second at most, so that being watched cannot swamp
/// it.
int crowding_of(Engine& engine) {
  constexpr int ranks_at_full_rate = 64;
  int ranks = 0;
  for (const protocol::Peer& peer : engine.peers().look_at_all())
    ranks += peer.member.endpoint.address == engine.self().member.endpoint.address ? 1 : 0;
  return (ranks + ranks_at_full_rate - 1) / ranks_at_full_rate;
}

}  // namespace

std::string Sampler::report(Engine& engine) {
  keep_sampling(crowding_of(engine));
  wire::Activity activity = activity_;
  activity.time_us = Clock::now().time_since_epoch() / 1us;
  activity.incarnation = engine.self().member.life;
  activity.pending_operations = engine.ledger().open_count();
  for (const protocol::Peer& peer : engine.peers().in_use())
    activity.messages += peer.counters().messages_sent + peer.counters().messages_received;
  std::string text;
  wire::append(text, wire::bytes_of(activity));

  std::map<Rank, wire::LinkActivity> links = loop_.link_meter().read();
  for (const auto& [peer, samples] : awaited_) links[peer].awaited = samples;
  for (auto& [peer, link] : links) {
    link.peer = peer;
    const protocol::Route route =
        engine.connector().routes().route_to(peer, engine.peers().member_of(peer).life);
    link.relay = route.relay.rank;
    link.is_detour = route.kind == protocol::Route::Kind::detour ? 1 : 0;
    wire::append(text, wire::bytes_of(link));
  }
  return text;
}

void Sampler::keep_sampling(int crowding) {
  const std::scoped_lock lock(mutex_);
  until_ = Clock::now() + wire::observation_span;
  if (is_running_) return;
  if (thread_.joinable()) thread_.join();
  try {
    thread_ = net::start_spare_thread([this, crowding] { run(crowding); });
    is_running_ = true;
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    // Being watched must not end a job that is short of threads. The observer sees no samples.
  }
}

void Sampler::stop() {
  {
    const std::scoped_lock lock(mutex_);
    until_ = {};
  }
  wake_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void Sampler::run(int crowding) {
  pthread_setname_np(pthread_self(), "lf-sampler");
  // A fixed period could fall into step with the program's.
  std::minstd_rand random(Clock::now().time_since_epoch().count());
  std::uniform_int_distribution pause_us(5'000 * crowding, 15'000 * crowding);
  // A probe goes to a free worker, so the last one alone would miss a long task.
  std::set<pid_t> workers = named_workers();
  WorkMeter::Reader reader(work_);
  std::size_t count = 0;
  std::unique_lock lock(mutex_);
  while (!wake_.wait_for(lock, pause_us(random) * 1us, [this] { return Clock::now() >= until_; })) {
    if (is_sample_posted_.exchange(true)) continue;
    lock.unlock();
    loop_.link_meter().sample();
    const pid_t worker = worker_;
    if (worker != 0 && workers.size() < most_workers_looked_at) workers.insert(worker);
    const bool awake = is_awake(worker);
    const bool any = awake || std::ranges::any_of(workers, [&](pid_t other) {
                       return other != worker && is_awake(other);
                     });
    const wire::Work work = ++count % samples_a_lap == 0 ? reader.lap() : wire::Work{};
    loop_.post([this, awake, any, work](Engine& engine) {
      activity_.work = activity_.work + work;
      sample(engine, awake, any);
    });
    lock.lock();
  }
  is_running_ = false;
}

void Sampler::sample(Engine& engine, bool is_worker_awake, bool is_any_awake) {
  is_sample_posted_ = false;
  ++activity_.samples;
  if (is_worker_awake) ++activity_.awake;
  if (is_any_awake) ++activity_.active;
  std::set<Rank> awaited;
  std::size_t count = 0;
  for (const Operation* const newest : engine.ledger().newest_pending(most_operations_looked_at)) {
    if (is_left_standing(*newest, engine)) break;
    ++count;
    if (newest->names_one_peer()) awaited.insert(newest->peer());
  }
  for (const auto& waits : engine.ledger().other_waits())
    waits->add_awaited(awaited, most_operations_looked_at);
  const bool is_waiting = count > 0 || !awaited.empty();
  if (is_waiting) ++activity_.waiting;
  if (is_waiting != std::exchange(was_waiting_, is_waiting)) ++activity_.changes;
  for (const Rank peer : awaited) ++awaited_[peer];
  if (!engine.sessions().is_closing()) sample_workers(engine.ledger());
}

/// At most one probe is in the queue, however long the workers stay away.
void Sampler::sample_workers(protocol::Ledger& ledger) {
  const Clock::duration waited = probe_ ? probe_->waited.load() : Clock::duration{};
  if (waited > prompt_callback) ++activity_.busy;
  if (waited == Clock::duration::max()) return;
  if (probe_) worker_ = probe_->worker.load();
  probe_ = std::make_shared<Probe>();
  ledger.add_job([probe = probe_] {
    probe->worker = ::gettid();
    probe->waited = Clock::now() - probe->queued_at;
  });
}

}  // namespace landfall::detail

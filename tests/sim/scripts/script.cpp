#include "tests/sim/scripts/script.hpp"

#include <cstdlib>
#include <numeric>

#include "tests/sim/scenario/ending.hpp"

namespace landfall::sim {
namespace {

using Kind = Record::Kind;

constexpr Tag unsent_tag = 1'000'000;

bool wants_trace() {
  return std::getenv("LANDFALL_SIM_TRACE") != nullptr;  // NOLINT(concurrency-mt-unsafe): one thread
}

protocol::Config without_logging(protocol::Config config) {
  if (!config.log_sink) config.log_sink = [](LogLevel, std::string_view) {};
  return config;
}

}  // namespace

std::vector<Rank> ranks(Rank first, Rank end) {
  std::vector<Rank> all(end - first);
  std::iota(all.begin(), all.end(), first);
  return all;
}

Script::Script(Job job)
    : world_(job.seed, wants_trace() ? &trace_ : nullptr, job.physics),
      cluster_(world_, job.size, without_logging(std::move(job.config)),
               {.readmits_in_four = job.readmits_in_four}, std::move(job.peer_timeouts)) {
  for (const Rank rank : job.proxied) network().machine(rank).is_proxied = true;
  run_for(job.warm_up);
}

Script::~Script() {
  const Outcome outcome = conclude(cluster_, Idleness::checked);
  if (!outcome.violations.empty()) {
    ADD_FAILURE() << outcome.violations[0].rule << ": " << outcome.violations[0].text;
  }
  if (!had_failed_ && testing::Test::HasFailure()) std::fputs(trace_.c_str(), stdout);
}

void Script::run_until(absl::FunctionRef<bool()> condition) {
  const Time limit = now() + 60s;
  while (!condition() && now() < limit) run_for(100us);
  EXPECT_TRUE(condition()) << "the script has waited a minute";
}

void Script::run_until_done(const Record& record) {
  run_until([&] { return bool(record.done); });
}

const Record& Script::post(Application& application, Record plan, std::int32_t priority) {
  const std::size_t number = cluster_.stage().history.records.size();
  application.post(std::move(plan), priority);
  return cluster_.stage().history.records.at(number);
}

const Record& Script::send(Rank from, Rank to, std::uint64_t bytes, Tag tag) {
  return post(from, {.kind = Kind::send, .peers = to, .tags = {tag, tag}, .bytes = bytes});
}

const Record& Script::receive(Rank rank, Sources from, std::uint64_t bytes, Tag tag) {
  return post(
      rank, {.kind = Kind::receive, .peers = std::move(from), .tags = {tag, tag}, .bytes = bytes});
}

Transfer Script::transfer(Rank from, Rank to, std::uint64_t bytes, Tag tag) {
  const Record& taker = receive(to, from, bytes, tag);
  return {.send = send(from, to, bytes, tag), .receive = taker};
}

const Record& Script::await(Rank rank, Sources from) {
  return receive(rank, std::move(from), 0, unsent_tag);
}

const Record& Script::readmit(Rank rank, Rank peer) {
  return post(rank, {.kind = Kind::readmit, .peers = peer});
}

void Script::starve(Rank rank, Duration gap, Duration duration) {
  cluster_.starve(process(rank), gap, duration);
}

void Script::replace(Rank rank) {
  const Application* const old = &process(rank);
  restart(rank);
  run_until([&] { return &process(rank) != old; });
}

void Script::cut(Rank from, Rank to, Duration duration) {
  cluster_.spoil(Fault::Kind::cut, from, to, duration);
}

void Script::cut_both_ways(Rank one, Rank other, Duration duration) {
  cut(one, other, duration);
  cut(other, one, duration);
}

void Script::cut_off(const std::vector<Rank>& inside, Duration duration, Ways ways) {
  cluster_.partition(inside, ways, duration);
}

void Script::add_noise(Rank from, Rank to, Duration duration, std::size_t spared_bytes) {
  cluster_.spoil(Fault::Kind::noise, from, to, duration);
  cluster_.stage().network.path(from, to).clean_bytes = spared_bytes;
}

void Script::swallow(Rank from, Rank to, Duration duration, std::size_t relayed_bytes) {
  cluster_.spoil(Fault::Kind::swallow, from, to, duration);
  network().path(from, to).relayed_bytes = relayed_bytes;
}

void Script::swallow_tiles(Rank one, Rank other, Duration duration) {
  cut_tiles(one, other, duration);
  cut_tiles(other, one, duration);
}

std::uint64_t Script::dials() {
  std::uint64_t sum = 0;
  for (const Rank rank : ranks(0, cluster_.size())) sum += station(rank).dials;
  return sum;
}

std::vector<PeerEvent::Kind> Script::events(Rank rank, Rank peer) {
  std::vector<PeerEvent::Kind> kinds;
  for (const Notice& notice : process(rank).life().notices_about(peer)) {
    kinds.push_back(notice.event.kind);
  }
  return kinds;
}

std::vector<std::string> Script::losses() {
  std::vector<std::string> all;
  for (const Life& life : cluster_.stage().history.lives) {
    for (const auto& [at, event] : life.notices) {
      if (event.kind != PeerEvent::Kind::lost) continue;
      all.push_back(fmt::format("{} lost {} at {:.3f}: {}", life.name(), event.peer,
                                seconds(at.time), event.cause));
    }
  }
  return all;
}

void sweep(Duration first, Duration last, Duration step,
           absl::FunctionRef<void(Duration)> scenario) {
  for (Duration value = first; value <= last && !testing::Test::HasFailure(); value += step) {
    SCOPED_TRACE(fmt::format("the sweep is at {} s", seconds(value)));
    scenario(value);
  }
}

std::ostream& operator<<(std::ostream& out, const Record& record) {
  out << record.describe();
  if (!record.done) return out << " is pending";
  return out << " ended at " << seconds(record.done.time) << ": "
             << (record.succeeded() ? "ok" : record.result.error.message);
}

std::ostream& operator<<(std::ostream& out, const Transfer& transfer) {
  return out << transfer.send << ", and " << transfer.receive;
}

}  // namespace landfall::sim

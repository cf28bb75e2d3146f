#include <cstdlib>

#include "protocol/routes/route.hpp"
#include "tests/sim/choices.hpp"
#include "tests/sim/scenario/ending.hpp"
#include "tests/sim/world/caller.hpp"
#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

constexpr Rank ranks = 5;

/// A job in which each rank reaches only its two neighbours.
class Row {
 public:
  explicit Row(std::span<const std::byte> script) : script_(script) {
    for (Rank from = 0; from < ranks; ++from) {
      for (Rank to = 0; to < ranks; ++to) {
        if (from > to + 1 || to > from + 1) cluster_.spoil(Fault::Kind::cut, from, to, 10s);
      }
    }
  }

  Outcome play() {
    transfer(0, ranks - 1);
    world_.run_for(5s);
    for (int step = 0; step < 40 && !script_.is_over(); ++step) {
      script_.one_in(4) ? transfer(script_.below(ranks), script_.below(ranks)) : call();
      world_.run_for(script_.pick<Duration>({100us, 1ms, 100ms}));
      if (!callers_.empty() && script_.one_in(4))
        callers_[script_.below(callers_.size())].hang_up();
    }
    for (Caller& caller : callers_) caller.hang_up();
    return conclude(cluster_, Idleness::skipped);
  }

 private:
  void transfer(Rank from, Rank to) {
    cluster_.latest(to).post({.kind = Record::Kind::receive, .peers = from, .bytes = 100'000});
    cluster_.latest(from).post({.kind = Record::Kind::send, .peers = to, .bytes = 100'000});
  }

  void call() {
    const wire::Member relay = some_member();
    Caller& caller = callers_.emplace_back(cluster_.stage().network, *stations_[relay.rank],
                                           relay.endpoint, wire::Letter{request_to(relay)},
                                           wire::Secret{}, [](const wire::Greeting&) {});
    if (script_.one_in(2)) caller.continue_with({request_to(some_member())});
  }

  wire::Greeting request_to(const wire::Member& relay) {
    const auto small = [this](unsigned limit) {
      return script_.mostly<std::uint8_t>(script_.below(limit));
    };
    wire::Greeting request = wire::passage_for(
        {.sender = some_member(), .target_rank = small(ranks + 1), .job_size = ranks}, relay);
    request.address = std::bit_cast<std::uint32_t>(protocol::Onward{small(8), small(2), small(2)});
    request.is_retry = small(2);
    return request;
  }

  wire::Member some_member() {
    return cluster_.latest(0).process().engine().peer(script_.below(ranks)).member;
  }

  std::vector<Station*> add_stations() {
    std::vector<Station*> stations(ranks);
    for (Rank rank = 0; rank < ranks; ++rank)
      stations[rank] = &cluster_.stage().network.add_station(rank, "rogue");
    return stations;
  }

  Choices script_;
  World world_{1, nullptr};
  Cluster cluster_{world_, ranks, {.log_sink = [](LogLevel, std::string_view) {}}, {}};
  std::vector<Station*> stations_ = add_stations();
  std::deque<Caller> callers_;
};

}  // namespace
}  // namespace landfall::sim

/// The input is a script of signed requests to relay, made to ranks that pass them on along a
/// chain. Their own transfers must keep all of the simulator's rules meanwhile.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  for (const auto& violation : landfall::sim::Row({data, size}).play().violations) {
    fmt::print(stderr, "{}: {}\n", violation.rule, violation.text);
    std::abort();
  }
  return 0;
}

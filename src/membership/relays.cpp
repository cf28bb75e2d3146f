#include "membership/relays.hpp"

#include <set>

#include "bootstrap/background.hpp"
#include "bootstrap/directory/directory.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/shuffled_ranks.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

Relays look_up_relays(const Options& job) try {
  const auto directory = bootstrap::open_directory(job, bootstrap::Role::observer);
  const Clock::time_point deadline = Clock::now() + 2s;
  const auto find = [&](Rank rank) -> std::optional<wire::Member> {
    if (Clock::now() >= deadline) return std::nullopt;
    const bootstrap::Endpoints listed = directory->await_listing(rank, deadline).endpoints;
    if (listed.empty()) return std::nullopt;
    return Relays::listed_at(rank, listed);
  };
  return Relays::choose({.rank = directory->size()}, directory->size(), find);
} catch (const Exception&) {
  return {};
}

}  // namespace

Relays Relays::choose(const wire::Member& self, Rank job_size,
                      absl::FunctionRef<std::optional<wire::Member>(Rank)> find) {
  constexpr std::size_t most = 3;
  Relays relays{job_size};
  std::set hosts{self.endpoint.address};
  for (bootstrap::ShuffledRanks ranks(job_size); !ranks.empty() && relays.members.size() < most;) {
    const std::optional<wire::Member> member = find(ranks.next());
    if (member && member->rank != self.rank && hosts.insert(member->endpoint.address).second)
      relays.members.push_back(*member);
  }
  return relays;
}

wire::Member Relays::listed_at(Rank rank, const std::vector<wire::Endpoint>& endpoints) {
  wire::Member member{.rank = rank, .endpoint = endpoints.front()};
  std::size_t cards = 0;
  for (const wire::Endpoint& at : endpoints) {
    if (at.is_ipv4() && cards < member.cards.size())
      std::copy(at.address.begin() + wire::ipv4_offset, at.address.end(),
                member.cards[cards++].address.begin());
  }
  return member;
}

struct ListedRelays::State {
  Options job;
  Relays relays{};
  std::future<Relays> next{};
  Clock::time_point renew_at{};
};

ListedRelays::ListedRelays(const Options& job) : state_(std::make_shared<State>(State{job})) {}

Relays ListedRelays::operator()() {
  auto& [job, relays, next, renew_at] = *state_;
  if (!next.valid() && Clock::now() >= renew_at) {
    const bool is_first = std::exchange(renew_at, Clock::now() + 2s) == Clock::time_point{};
    next = bootstrap::in_background("find relays", is_first ? 500ms : 10ms,
                                    [job = job] { return look_up_relays(job); });
  }
  if (next.valid() && next.wait_for(0s) == std::future_status::ready) relays = next.get();
  return relays;
}

}  // namespace landfall::membership

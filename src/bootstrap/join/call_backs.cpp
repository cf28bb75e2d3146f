#include "bootstrap/join/call_backs.hpp"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;

/// A handshake on the slowest path that a job may have.
constexpr auto patience = 6s;

void request_call(Joiner& joiner, const wire::Member& member) {
  Letter claim = joiner.make_message(wire::Purpose::fence, member.rank);
  claim.greeting.is_retry = 1;
  joiner.rpc.call({member.endpoint}, std::move(claim), call_timeout, [](const Outcome&) {});
}

/// One for each host from which no call has come.
std::vector<wire::Member> owing_a_call(const Joiner& joiner,
                                       const std::vector<wire::Member>& running) {
  std::set<Address> covered;
  for (const wire::Member& member : running) {
    if (joiner.called_back_by.contains(member.rank)) covered.insert(member.endpoint.address);
  }
  std::vector<wire::Member> owing;
  for (const wire::Member& member : running) {
    const Address& address = member.endpoint.address;
    if (!joiner.interfaces.owns(address) && covered.insert(address).second) owing.push_back(member);
  }
  return owing;
}

}  // namespace

std::vector<Rank> await_call_backs(Joiner& joiner, const std::vector<wire::Member>& running) {
  std::vector<wire::Member> owing = owing_a_call(joiner, running);
  Clock::time_point next_request{};
  // The wait begins once the first requests are through, which takes seconds on a slow path.
  std::optional<Clock::time_point> until;
  while (!owing.empty() && (!until || Clock::now() < *until)) {
    if (Clock::now() >= next_request && !joiner.rpc.has_calls()) {
      next_request = Clock::now() + 1s;
      for (const wire::Member& member : owing) request_call(joiner, member);
    }
    joiner.rpc.wait(Clock::now() + 20ms);
    const std::size_t before = std::exchange(owing, owing_a_call(joiner, running)).size();
    if (until ? owing.size() < before : !joiner.rpc.has_calls()) until = Clock::now() + patience;
  }
  joiner.rpc.abandon_calls();
  std::vector<Rank> ranks(owing.size());
  std::ranges::transform(owing, ranks.begin(), &wire::Member::rank);
  return ranks;
}

}  // namespace landfall::bootstrap

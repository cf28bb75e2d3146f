#include "membership/call_backs.hpp"

#include <algorithm>

#include "bootstrap/failure.hpp"
#include "bootstrap/text.hpp"

namespace landfall::membership {

using namespace std::chrono_literals;

void CallBacks::note(const wire::Greeting& greeting) {
  if (greeting.purpose == wire::Purpose::health) owing_.erase(greeting.sender.rank);
}

void CallBacks::await(bootstrap::Joiner& joiner, const std::vector<wire::Member>& running) {
  std::set<bootstrap::Address> hosts;
  std::vector<Rank> callers;
  for (const wire::Member& member : running) {
    const bootstrap::Address& address = member.endpoint.address;
    if (!joiner.interfaces.owns(address) && hosts.insert(address).second)
      callers.push_back(member.rank);
  }
  // The whole job waits meanwhile. Any other host that cannot call will find another route.
  constexpr std::size_t most_callers = 16;
  const std::size_t stride = (callers.size() + most_callers - 1) / most_callers;
  for (std::size_t i = 0; i < callers.size(); i += stride) owing_.insert(callers[i]);
  const auto request_call = [&](const wire::Member& member) {
    wire::Letter request = joiner.make_message(wire::Purpose::fence, member.rank);
    request.greeting.is_retry = static_cast<std::uint8_t>(wire::FenceRequest::call_back);
    joiner.rpc.call({member.endpoint}, std::move(request), bootstrap::call_timeout,
                    [this, rank = member.rank](const bootstrap::Outcome& outcome) {
                      // It has closed or failed since, which is no fault of this process's address.
                      if (!outcome.is(wire::Verdict::accepted)) owing_.erase(rank);
                    });
  };
  // That is time for a handshake on the slowest path that a job may have.
  const Clock::time_point earliest_end = Clock::now() + 6s;
  for (Clock::time_point next_request; !owing_.empty(); joiner.rpc.wait(Clock::now() + 20ms)) {
    if (Clock::now() >= std::max(joiner.deadline(), earliest_end)) {
      bootstrap::give_up(
          "this replacement for rank {} makes calls, but {} cannot reach it at {}: check its "
          "firewall and LANDFALL_INTERFACE",
          joiner.self.rank, bootstrap::name_ranks(std::vector(owing_.begin(), owing_.end())),
          to_string(joiner.self.endpoint));
    }
    if (Clock::now() < next_request || joiner.rpc.has_calls()) continue;
    next_request = Clock::now() + 1s;
    for (const wire::Member& member : running) {
      if (owing_.contains(member.rank)) request_call(member);
    }
  }
}

}  // namespace landfall::membership

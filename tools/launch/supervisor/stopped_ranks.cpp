#include "launch/supervisor/stopped_ranks.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "bootstrap/environment.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto period = 500ms;
/// With the time that it takes to see a stop, any peer has lost the process by then.
constexpr auto beyond_timeout = 2500ms;

}  // namespace

std::map<Rank, std::string> StoppedRanks::look(const std::set<Rank>& live, bool can_replace,
                                               bool have_some_ended) {
  if (Clock::now() < next_look_) return {};
  next_look_ = Clock::now() + period;
  std::erase_if(outlasting_,
                [&](Rank rank) { return !live.contains(rank) || !ranks_.stop_of(rank); });
  have_some_ended = have_some_ended || !outlasting_.empty();
  std::map<Rank, std::chrono::milliseconds> stopped;
  for (const Rank rank : recovers_ || have_some_ended ? live : std::set<Rank>{}) {
    if (const auto timeout = ranks_.stop_of(rank))
      stopped[rank] = *timeout > 0ms ? *timeout : bootstrap::peer_timeout_from_environment();
  }
  const bool are_all = stopped.size() == live.size();
  if (are_all ? !have_some_ended : !can_replace) stopped.clear();
  std::erase_if(stopped_for_, [&](const auto& each) { return !stopped.contains(each.first); });
  std::map<Rank, std::string> overdue;
  for (const auto& [rank, timeout] : stopped) {
    if ((stopped_for_[rank] += period) <= timeout + beyond_timeout) continue;
    overdue[rank] =
        are_all ? fmt::format("only stopped ranks are left; ending rank {}", rank)
                : fmt::format("rank {} does not answer, since it stays stopped; ending it", rank);
    forget(rank);
  }
  return overdue;
}

bool StoppedRanks::are_all_stopped(const std::set<Rank>& live) const {
  return std::ranges::all_of(live, [&](Rank rank) { return ranks_.stop_of(rank).has_value(); });
}

}  // namespace landfall::launch

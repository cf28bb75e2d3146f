#include "launch/output_gate.hpp"

#include <algorithm>
#include <system_error>

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto time_for_both_streams = 1s;
constexpr auto look_period = 5ms;

}  // namespace

bool OutputGate::may_finish(const membership::Job& stage) {
  const std::scoped_lock lock(mutex_);
  const auto request =
      requests_.try_emplace({stage.stage(), stage.view().number}, requests_.size() + 1);
  return request.first->second <= granted_;
}

Clock::time_point OutputGate::look_after(RankSet& ranks, const std::set<Rank>& live) {
  std::unique_lock lock(mutex_);
  if (granted_ == requests_.size()) return Clock::time_point::max();
  const bool is_new = std::exchange(echo_, requests_.size()) != requests_.size();
  lock.unlock();
  if (is_new) {
    asked_at_ = Clock::now();
    awaited_ = live;
    for (const Rank rank : live) {
      asked_[rank] = ranks.restarts_of(rank);
      ranks.ask_for_echo(rank, echo_);
    }
  }
  // A process that has failed meanwhile has ended the view, which then commits nothing.
  std::erase_if(awaited_,
                [&](Rank rank) { return !live.contains(rank) || !must_wait_for(ranks, rank); });
  lock.lock();
  if (awaited_.empty()) granted_ = echo_;
  return Clock::now() - asked_at_ < time_for_both_streams ? Clock::now() + look_period
                                                          : Clock::time_point::max();
}

bool OutputGate::is_owed_output(const RankSet& ranks, Rank rank) const try {
  return has_asked(ranks, rank) && ranks.echoes_of(rank, echo_) < 2 && !ranks.farewell_of(rank);
} catch (const std::system_error&) {
  return true;
}

bool OutputGate::has_asked(const RankSet& ranks, Rank rank) const {
  const auto asked = asked_.find(rank);
  return asked != asked_.end() && asked->second == ranks.restarts_of(rank);
}

/// Only a silence is waited for, since that has a deadline once the host has sent a pulse. Output
/// that nobody reads has none, nor has a standard output that the remote command holds back.
bool OutputGate::must_wait_for(const RankSet& ranks, Rank rank) const try {
  if (!is_owed_output(ranks, rank)) return false;
  if (Clock::now() - asked_at_ < time_for_both_streams) return true;
  const auto is_full = [](const LabelledPipe& pipe) {
    return pipe.seams->level(pipe.path).is_full;
  };
  return ranks.echoes_of(rank, echo_) == 0 && !ranks.last_pulse_of(rank).empty() &&
         std::ranges::none_of(ranks.pipes_of(rank), is_full);
} catch (const std::system_error&) {
  return true;  // This process is short of descriptors for the moment.
}

}  // namespace landfall::launch

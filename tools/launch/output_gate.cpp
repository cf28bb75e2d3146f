#include "launch/output_gate.hpp"

#include <algorithm>
#include <system_error>

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

/// Nobody reads a pipe that stays full for so long.
constexpr auto time_for_a_reader = 1s;
/// The remote command holds back a stream that stays behind the other for so long.
constexpr auto time_for_both_streams = 3s;
// A healthy host answers soon.
constexpr auto time_of_quick_looks = 1s;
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
    for (const Rank rank : live) {
      awaited_.insert_or_assign(rank, Echo{echo_, ranks.restarts_of(rank)});
      ranks.ask_for_echo(rank, echo_);
    }
  }
  for (auto each = awaited_.begin(); each != awaited_.end();) {
    auto& [rank, echo] = *each;
    // A process that has failed meanwhile has ended the view, which then commits nothing.
    const bool is_missing = live.contains(rank) && echo.is_missing(ranks, rank);
    const bool is_awaited = is_missing && echo.is_worth_a_wait(ranks, rank);
    if (is_missing && !is_awaited) owed_.insert_or_assign(rank, echo);
    each = is_awaited ? std::next(each) : awaited_.erase(each);
  }
  lock.lock();
  if (awaited_.empty()) granted_ = echo_;
  return Clock::now() - asked_at_ < time_of_quick_looks ? Clock::now() + look_period
                                                        : Clock::time_point::max();
}

bool OutputGate::is_owed_output(const RankSet& ranks, Rank rank) const {
  const auto owed = owed_.find(rank);
  return owed != owed_.end() && owed->second.is_missing(ranks, rank);
}

bool OutputGate::Echo::is_missing(const RankSet& ranks, Rank rank) const try {
  // With no pulse, the remote command sends the standard error elsewhere.
  const std::size_t streams = ranks.last_pulse_of(rank).empty() ? 1 : 2;
  return restarts == ranks.restarts_of(rank) && ranks.echoes_of(rank, number) < streams &&
         !ranks.farewell_of(rank);
} catch (const std::system_error&) {
  return true;  // This process is short of descriptors for the moment.
}

/// Output that moves comes to an end, and a silence has a deadline once the host has sent a pulse.
bool OutputGate::Echo::is_worth_a_wait(const RankSet& ranks, Rank rank) try {
  const Clock::time_point now = Clock::now();
  const std::vector<LabelledPipe>& pipes = ranks.pipes_of(rank);
  for (std::size_t stream = 0; stream < pipes.size(); ++stream) {
    const Seams::Level level = pipes[stream].seams->level(pipes[stream].path);
    if (std::exchange(bytes.at(stream), level.written_bytes) != level.written_bytes)
      grown_at.at(stream) = now;
    if (level.is_full && now - grown_at.at(stream) > time_for_a_reader) return false;
  }
  for (std::size_t stream = 0; stream < pipes.size(); ++stream) {
    if (grown_at.at(stream) - grown_at.at(1 - stream) < time_for_both_streams) continue;
    const auto marks = pipes[stream].farewell->marks(pipes[stream].path);
    if (std::ranges::count(marks, Cue::echo_mark(number)) > 0) return false;
  }
  return !ranks.last_pulse_of(rank).empty() ||
         now - std::ranges::max(grown_at) < time_for_both_streams;
} catch (const std::system_error&) {
  return true;
}

}  // namespace landfall::launch

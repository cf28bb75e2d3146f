#include "launch/end_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <system_error>
#include <utility>

#include "launch/keeper.hpp"
#include "launch/system.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

/// Also the time that ssh has to exit by itself after the farewell.
constexpr auto period = 1s;
constexpr auto pause_for_output = 10ms;
constexpr auto pause_after_failure = 10s;
/// Fewer than sshd lets connect at once.
constexpr unsigned questions_a_period = 8;
/// The window of ssh is 2 MiB. If more comes, the host is asked again.
constexpr std::size_t bytes_an_answer = 4 << 20;
constexpr std::size_t most_held_bytes = 256 << 20;

}  // namespace

EndWatch::EndWatch(RankSet& ranks, Hosts hosts)
    : ranks_(ranks), hosts_(std::move(hosts)), next_look_(Clock::now() + period) {}

Clock::time_point EndWatch::look_after(const std::set<Rank>& live) {
  std::erase_if(watches_, [&](const auto& entry) {
    return !live.contains(entry.first) || ranks_.restarts_of(entry.first) != entry.second.restarts;
  });
  const bool is_due = Clock::now() >= next_look_;
  if (is_due) {
    since_last_look_ = std::min<Clock::duration>(Clock::now() - next_look_ + period, 3 * period);
    next_look_ = Clock::now() + period;
    questions_left_ = questions_a_period;
    held_bytes_ = ranks_.held_bytes();
    std::erase_if(questions_,
                  [](const auto& asked) { return asked->process.wait_for({}).has_value(); });
  }
  bool is_busy = false;
  for (const Rank rank : live) {
    Watch& watch = watches_[rank];
    watch.restarts = ranks_.restarts_of(rank);
    if (watch.farewell && is_due) {
      ranks_.process(rank).regard_as_ended(*watch.farewell);
      is_busy = true;
      continue;
    }
    if (is_due) ranks_.send_pulse(rank);
    try {
      if (watch.question && (is_due || watch.question->process.wait_for({}))) take_answer(watch);
      take_output(rank, watch);
      if (is_due) look_at(rank, watch);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
      // To be short of descriptors or processes for a moment must not end the job.
    }
    is_busy = is_busy || watch.bytes_to_take > 0;
  }
  return is_busy ? Clock::now() + pause_for_output : next_look_;
}

bool EndWatch::is_stopped(Rank rank) const {
  const auto watch = watches_.find(rank);
  return watch != watches_.end() && watch->second.silence.length() < 4 * period &&
         ranks_.last_pulse_of(rank).ends_with('T');
}

bool EndWatch::is_silent(Rank rank) const {
  const auto watch = watches_.find(rank);
  return watch != watches_.end() && watch->second.silence.length() > keeper::longest_silence() / 2;
}

void EndWatch::look_at(Rank rank, Watch& watch) {
  std::vector<Seams::Level> levels;
  bool is_stuck = false;
  for (const LabelledPipe& pipe : ranks_.pipes_of(rank)) {
    const std::size_t index = levels.size();
    const Seams::Level& level = levels.emplace_back(pipe.seams->level(pipe.path));
    is_stuck = is_stuck || (level.is_full && !watch.levels.empty() && level == watch.levels[index]);
  }
  if (levels != watch.levels) watch.farewell = ranks_.farewell_of(rank);
  const bool has_more = levels != watch.levels;
  const bool is_full = std::ranges::any_of(levels, &Seams::Level::is_full);
  watch.levels = std::move(levels);
  if (is_stuck && !watch.farewell) ask_host(rank, watch);
  // Before the first pulse, the command may still be on its way.
  if (!is_full && watch.silence.length() == 0s && ranks_.last_pulse_of(rank).empty()) return;
  // What ssh has been holding proves nothing, unless it is more than ssh can hold.
  const bool is_heard = watch.silence.is_making_room() ? watch.bytes_to_take == 0 : has_more;
  is_heard ? watch.silence.end(/*is_blocked=*/is_full && !(is_stuck && has_more))
           : count_silence(rank, watch, is_full);
}

void EndWatch::count_silence(Rank rank, Watch& watch, bool is_full) {
  Silence& silence = watch.silence;
  silence.grow(since_last_look_);
  if (silence.wants_probe() &&
      probes_.has_answered(hosts_.probe(rank), Clock::now() - silence.probe_period())) {
    is_full ? silence.end(/*is_blocked=*/true) : silence.note_answer();
  }
  // A host may take no new logins, as when a ticket has run out, and yet be well.
  if (is_full && silence.begin_to_make_room()) watch.bytes_to_take = bytes_an_answer;
  if (!silence.is_fatal()) return;
  hosts_.disconnect(rank);
  ranks_.process(rank).regard_as_ended({no_connection});
  ranks_.process(rank).signal(SIGKILL);
}

void EndWatch::ask_host(Rank rank, Watch& watch) {
  if (watch.question || questions_left_ == 0 || Clock::now() < watch.ask_from ||
      held_bytes_ >= most_held_bytes) {
    return;
  }
  --questions_left_;
  watch.question = questions_.emplace_back(std::make_shared<Question>(ProcessSpec{
      .command = hosts_.await_end(rank),
      .output = ranks_.guardian().scratch() / fmt::format("answer.{}", ++questions_asked_),
      .errors = "/dev/null",
      .registry = ranks_.guardian().registry()}));
}

void EndWatch::take_answer(Watch& watch) {
  const bool is_over = watch.question->process.wait_for({}).has_value();
  if (contents_of(watch.question->answer).find(keeper::has_ended) != std::string::npos) {
    watch.bytes_to_take = bytes_an_answer;
  } else if (is_over) {
    watch.ask_from = Clock::now() + pause_after_failure;
  } else {
    return;
  }
  std::filesystem::remove(std::exchange(watch.question, nullptr)->answer);
}

void EndWatch::take_output(Rank rank, Watch& watch) {
  for (const LabelledPipe& pipe : ranks_.pipes_of(rank)) {
    if (held_bytes_ >= most_held_bytes) watch.bytes_to_take = 0;
    if (watch.bytes_to_take == 0) return;
    const std::size_t count = pipe.seams->hold(pipe);
    held_bytes_ += count;
    watch.bytes_to_take -= std::min(count, watch.bytes_to_take);
  }
}

}  // namespace landfall::launch

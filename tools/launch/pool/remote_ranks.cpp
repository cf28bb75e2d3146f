#include "launch/pool/remote_ranks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

namespace landfall::launch {
namespace {

using Kind = Message::Kind;

/// Of one stream of a rank, so much may wait here to be printed.
std::uint64_t window_for(Rank size) {
  return std::clamp<std::uint64_t>((128 << 20) / size, 4 << 10, 256 << 10);
}

/// More than pulses and the ends of a few ranks would take.
constexpr std::uint64_t bytes_of_output = 4096;
constexpr std::chrono::seconds time_to_leave{2};
}  // namespace

RemoteRanks::RemoteRanks(Agents::Plan plan, const std::vector<Berth>& berths,
                         std::vector<Berth> spares, Rank size)
    : spares_(std::move(spares)),
      hosts_(plan.places),
      agents_(std::move(plan),
              {.on_link = std::bind_front(&RemoteRanks::begin_link, this),
               .on_message = std::bind_front(&RemoteRanks::take, this),
               .on_loss = std::bind_front(&RemoteRanks::lose, this),
               .on_text = std::bind_front(&RemoteRanks::take_text, this),
               .is_needed = [this](Place at) { return !hosts_[at].running.empty(); },
               .on_request = std::ref(on_request)}) {
  for (const Berth& berth : berths) ranks_.push_back({berth});
  const State vacant{.berth = {{bootstrap::vacant_host}}, .is_killed = true, .has_berth = false};
  ranks_.resize(std::max<std::size_t>(size, berths.size()), vacant);
  name_hosts();
}

void RemoteRanks::begin_link(Place place) {
  Host& host = hosts_[place];
  host.has_notice = host.is_released = host.is_leaving = host.has_resigned = false;
  if (!relisted_.empty())
    agents_.send(place, {.kind = Kind::berths, .text = wire::pack(relisted_)});
  if (!keeper_.empty()) agents_.send(place, {.kind = Kind::keeper, .text = keeper_});
  if (is_drainable_) agents_.send(place, {Kind::drainable});
}

void RemoteRanks::name_keeper(const std::string& address) {
  const std::scoped_lock lock(agents_.mutex());
  keeper_ = address;
  agents_.send_to_all({.kind = Kind::keeper, .text = address});
}

int RemoteRanks::conclude(int status) {
  status = output_.conclude(status);
  if (council_) council_->close();
  std::set<Place> with_results;
  {
    const std::scoped_lock lock(agents_.mutex());
    // A wrapper ends after its agent, so only this host can learn whether it has succeeded.
    if (status != 0 || !agents_.setup().has_wrapper()) output_.send_status(status);
    for (const State& rank : ranks_) {
      const std::optional<Ending>& end = rank.ending;
      if (end && end->exit.ok() && end->told_to_end == 0 && !rank.is_killed)
        with_results.insert(rank.berth.place);
    }
  }
  return agents_.conclude(status, with_results, output_.errors());
}

std::vector<HostSlot> RemoteRanks::slots() const {
  std::vector<HostSlot> slots;
  slots.reserve(size());
  for (const State& rank : ranks_)
    slots.push_back(rank.has_berth ? rank.berth.slot : HostSlot{bootstrap::vacant_host});
  return slots;
}

void RemoteRanks::restart(Rank rank) {
  if (puts_off_restart(rank)) return;
  const std::scoped_lock lock(agents_.mutex());
  State& state = ranks_.at(rank);
  const Place place = state.berth.place;
  Host& host = hosts_[place];
  const bool is_going = host.is_leaving || host.has_notice;
  if (is_going && agents_.is_present(place))
    agents_.give_up(place, {no_connection}, "it has been told to end");
  // A rank goes back to a host without an agent only for lack of any other.
  const bool is_last_resort = is_going || (!state.has_moved && state.resumes == resumes_);
  Tries tries = is_last_resort ? Tries::reboot : Tries::hiccup;
  if (state.last_process == 0) tries = Tries::founding;
  agents_.summon(place, tries);
  const std::uint32_t next = state.last_process + 1;
  state = {.berth = state.berth, .process = next, .resumes = resumes_, .last_process = next};
  state.heard_at_start = agents_.heard_from(place);
  state.is_held_up = agents_.is_present(place) && !agents_.is_heard(place);
  send_start(rank, tries);
}

void RemoteRanks::send_start(Rank rank, Tries tries) {
  const State& state = ranks_[rank];
  Host& host = hosts_[state.berth.place];
  if (host.running.empty()) host.label = fmt::format("[{}] ", rank);
  agents_.summon(state.berth.place, tries);
  host.running.insert(rank);
  send_start(rank, state);
}

void RemoteRanks::send_start(Rank rank, const State& state) {
  output_.expect(state.berth.place, rank, state.process);
  agents_.send(state.berth.place,
               {Kind::start, rank, state.process, state.resumes, window_for(size()),
                wire::pack(StartOrder{state.berth.line_for(rank), state.is_successor})});
}

std::optional<Ending> RemoteRanks::ending_of(Rank rank) {
  if (put_off_.contains(rank)) return restart_if_due(rank);
  const std::scoped_lock lock(agents_.mutex());
  // A restart gives up a leaving agent, which should first report the ends of its other ranks.
  // And it may have to hand over, or to resign.
  const Host& host = hosts_[ranks_[rank].berth.place];
  const bool has_more_to_say = !host.running.empty() || (council_ && !host.has_resigned);
  if (host.is_leaving && has_more_to_say && Clock::now() < host.left_at + time_to_leave)
    return std::nullopt;
  // So does one with a notice, which says that it leaves once its last rank has.
  if (host.has_notice && !host.is_leaving && Clock::now() < host.left_at + time_to_leave)
    return std::nullopt;
  return ranks_[rank].ending;
}

std::optional<std::chrono::milliseconds> RemoteRanks::stop_of(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  const State& state = ranks_[rank];
  return agents_.is_heard(state.berth.place) ? state.stop : std::nullopt;
}

int RemoteRanks::crash_of(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  return agents_.is_heard(ranks_[rank].berth.place) ? ranks_[rank].crash : 0;
}

std::vector<bootstrap::Notes::Failure> RemoteRanks::earlier_failures_of(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  const State& state = ranks_[rank];
  const bool has_notes = state.ending && state.ending->notes.sum != 0;
  return has_notes ? state.ending->notes.earlier : state.earlier_failures;
}

void RemoteRanks::take_all_output(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  agents_.send(ranks_[rank].berth.place, {Kind::flush});
}

void RemoteRanks::kill(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  ranks_[rank].is_killed = true;
  agents_.send(ranks_[rank].berth.place, {Kind::kill, rank, ranks_[rank].process});
}

void RemoteRanks::pass_on(int signal_number, bool ends_the_job) {
  const std::scoped_lock lock(agents_.mutex());
  agents_.send_to_all({.kind = Kind::signal, .number = static_cast<std::uint64_t>(signal_number)});
  if (ends_the_job) end_those_put_off(signal_number);
  for (Place place = 0; ends_the_job && place < hosts_.size(); ++place) {
    Host& host = hosts_[place];
    // After SIGKILL, a host is waited for only as long as it has output to bring.
    const std::uint64_t heard = agents_.heard_from(place);
    const bool is_spent = host.heard_at_kill && heard < *host.heard_at_kill + bytes_of_output;
    if (signal_number == SIGKILL) host.heard_at_kill = heard;
    const bool is_awaited = agents_.is_awaited(place);
    if (!is_awaited && !is_spent) continue;
    for (const Rank rank : std::set(host.running))
      end({rank, {128 + signal_number, signal_number}});
    if (is_awaited) agents_.give_up(place, {}, {});
  }
}

bool RemoteRanks::is_heard(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  return agents_.is_heard(ranks_[rank].berth.place);
}

bool RemoteRanks::is_silent(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  const Place place = ranks_[rank].berth.place;
  return 2 * agents_.silence_of(place) > std::chrono::seconds(agents_.setup().patience);
}

bool RemoteRanks::may_have_begun(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  return agents_.heard_from(ranks_[rank].berth.place) > ranks_[rank].heard_at_start;
}

/// Its agent is not leaving, as for a reboot. Or the keeper has retired a process that is stopped,
/// or a new agent has come in place of a lost one.
bool RemoteRanks::is_host_well(const Ending& ending) {
  if (is_draining(host_of(ending.rank))) return false;
  if (ending.cause == Ending::Cause::retired) return stop_of(ending.rank).has_value();
  const std::scoped_lock lock(agents_.mutex());
  const Place place = ranks_[ending.rank].berth.place;
  if (ending.cause == Ending::Cause::exit) return !hosts_[place].is_leaving;
  return ending.cause == Ending::Cause::host_lost && agents_.is_present(place);
}

bool RemoteRanks::can_restart(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  const Place place = ranks_[rank].berth.place;
  return !(hosts_[place].is_leaving && agents_.setup().is_task) && agents_.is_usable(place);
}

membership::MayFinish RemoteRanks::finish_gate() {
  return std::bind_front(&RemoteRanks::may_finish, this);
}

bool RemoteRanks::may_finish(const membership::Job& stage) {
  const std::scoped_lock lock(agents_.mutex());
  std::set<Place> places;
  // Any agent may have the last lines of a process that has left.
  for (Place place = 0; place < hosts_.size(); ++place) {
    if (agents_.is_heard(place) && !hosts_[place].has_resigned) places.insert(place);
  }
  for (const wire::Member& member : stage.view().places) {
    if (member.is_vacancy() || member.rank >= size()) continue;
    // A rank whose agent is lost is about to be retired, and its view then commits nothing.
    const State& state = ranks_[member.rank];
    if (state.has_berth && (!state.ending || state.ending->cause == Ending::Cause::host_lost))
      places.insert(state.berth.place);
    // The log may name the next process before the supervisor has adopted it.
    const auto next = successors_.find(member.rank);
    if (next != successors_.end() && agents_.is_present(next->second.berth.place))
      places.insert(next->second.berth.place);
  }
  return output_.may_finish(FinishingView::of(stage), places);
}

void RemoteRanks::take(Place place, const Message& message) {
  Host& host = hosts_[place];
  if (message.kind == Kind::leaving && !std::exchange(host.is_leaving, true))
    host.left_at = Clock::now();
  host.has_notice |= message.kind == Kind::notice;
  if ((message.kind == Kind::notice || message.kind == Kind::leaving) && !message.text.empty())
    agents_.doom(place, message.text);
  output_.take(place, message);
  if (message.kind == Kind::drainable && !std::exchange(is_drainable_, true))
    agents_.send_to_all({Kind::drainable});
  host.has_resigned |= message.kind == Kind::resigned;
  if (take_for_successor(place, message)) return;
  if (!host.running.contains(message.rank) || ranks_[message.rank].process != message.process) {
    // The order may have been lost with an earlier supervisor.
    if (message.kind == Kind::stopped && council_)
      agents_.send(place, {Kind::kill, message.rank, message.process});
  } else if (message.kind == Kind::stopped) {
    ranks_[message.rank].crash = static_cast<int>(message.stream);
    ranks_[message.rank].stop.reset();
    if (message.number > 0) ranks_[message.rank].stop.emplace(message.number - 1);
  } else if (message.kind == Kind::passed_over) {
    wire::Decoder{message.text}.take(ranks_[message.rank].earlier_failures);
  } else if (message.kind == Kind::ended) {
    take_end(place, message);
  } else if (message.kind == Kind::work) {
    wire::Work& work = work_[message.rank];
    work = work + wire::unpack<wire::Work>(message.text).value_or(wire::Work{});
  }
}

Ending RemoteRanks::ending_in(const Message& message) {
  return wire::unpack<Ending>(message.text).value_or(Ending{message.rank, {EXIT_FAILURE}});
}

void RemoteRanks::take_end(Place place, const Message& message) {
  const Ending ending = ending_in(message);
  if (!council_ || !ending.exit.ok()) return end(ending);
  // A success must not outlive this host while the rank's results do not.
  hosts_[place].running.erase(ending.rank);
  output_.after_printing([this, ending, process = message.process] {
    if (ranks_[ending.rank].process != process) return;
    end(ending);
  });
}

void RemoteRanks::lose(Place place, const Exit& exit, const std::string& cause) {
  Host& host = hosts_[place];
  output_.end_lines_of(place);
  if (!host.running.empty())
    say(fmt::format("the job lacks its agent on {}: {}", host.name, cause));
  for (const Rank rank : std::set(host.running)) end({rank, exit, Ending::Cause::host_lost});
  for (auto& [rank, successor] : successors_) {
    if (successor.berth.place == place) successor.ending = {rank, exit, Ending::Cause::host_lost};
  }
  host.problem = cause + (host.last_error.empty() ? "" : " (" + host.last_error + ")");
  host.last_error.clear();
  host.has_notice = false;
}

void RemoteRanks::end(const Ending& ending) {
  State& state = ranks_[ending.rank];
  Host& host = hosts_[state.berth.place];
  host.running.erase(ending.rank);
  if (host.has_notice && !host.is_leaving) host.left_at = Clock::now();
  state.ending = ending;
  ::kill(::getpid(), SIGCHLD);
}

}  // namespace landfall::launch

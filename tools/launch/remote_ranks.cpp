#include "launch/remote_ranks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <future>

#include "bootstrap/moves.hpp"
#include "launch/remote_folder.hpp"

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
/// After so many hosts that cannot print, they most likely share the disk.
constexpr std::size_t most_unprintable = 3;

}  // namespace

RemoteRanks::RemoteRanks(Agents::Plan plan, const std::vector<Berth>& berths,
                         std::vector<Berth> spares, Rank size)
    : spares_(std::move(spares)),
      hosts_(plan.places),
      agents_(std::move(plan), {.on_link = std::bind_front(&RemoteRanks::begin_link, this),
                                .on_message = std::bind_front(&RemoteRanks::take, this),
                                .on_loss = std::bind_front(&RemoteRanks::lose, this),
                                .on_text = std::bind_front(&RemoteRanks::take_text, this),
                                .on_request = std::ref(on_request)}) {
  for (const Berth& berth : berths) ranks_.push_back({berth});
  const State vacant{.berth = {{bootstrap::vacant_host}}, .is_killed = true, .has_berth = false};
  ranks_.resize(std::max<std::size_t>(size, berths.size()), vacant);
  name_hosts();
}

void RemoteRanks::begin_link(Place place) {
  Host& host = hosts_[place];
  host.has_notice = host.is_released = host.is_leaving = host.has_resigned = false;
  if (!moves_.empty()) agents_.send(place, {.kind = Kind::move, .text = moves_});
  if (!keeper_.empty()) agents_.send(place, {.kind = Kind::keeper, .text = keeper_});
  if (is_drainable_) agents_.send(place, {Kind::drainable});
}

Council& RemoteRanks::take_over(Ledger ledger) {
  recall({ledger.pages()});
  Council& council =
      council_.emplace(agents_, std::move(ledger), std::bind_front(&RemoteRanks::hand_over, this));
  if (!agents_.setup().is_detached()) return council;
  // Nothing makes a rank's results again once it has succeeded.
  const bool has_results = std::ranges::any_of(
      ranks_, [](const State& rank) { return rank.ending && rank.ending->exit.ok(); });
  copies_.emplace(agents_, council.ledger(), [this, has_results] {
    say("some of the earlier output was only on hosts that are lost");
    if (has_results) lacks_results_ = true;
  });
  return council;
}

/// Agents send the next supervisor what this one has not confirmed as printed.
void RemoteRanks::hand_over() {
  is_handing_over_ = true;
  drain_printers();
  agents_.await_confirmations();
}

void RemoteRanks::recall(const Notebook& kept) {
  kept.get("spares", spares_);
  kept.get("resumes", resumes_);
  if (bool lacks = false; kept.get("lacks results", lacks)) lacks_results_ = lacks;
  kept.get("unprintable", unprintable_);
  std::erase(unprintable_, agents_.setup().place);
  for (std::string line; kept.get(page_of("moves after", moves_.size()), line);) moves_ += line;
  agents_.recall_places(kept);
  hosts_.resize(agents_.places());
  agents_.recall(kept);
  kept.get("successors", successors_);
  for (Rank rank = 0; rank < size(); ++rank) {
    State& state = ranks_[rank];
    if (!kept.get(page_of("rank", rank), state) || state.process == 0 || state.ending) continue;
    if (!state.is_killed || agents_.is_present(state.berth.place))
      send_start(rank, /*may_reboot=*/true);
    if (state.is_killed) agents_.send(state.berth.place, {Kind::kill, rank, state.process});
  }
  for (const auto& [rank, state] : successors_) {
    agents_.summon(state.berth.place, /*may_reboot=*/false);
    if (!state.ending) send_start(rank, state);
  }
  name_hosts();
}

std::vector<Council::Stake> RemoteRanks::remember(Notebook& notebook) const {
  notebook.put("spares", spares_);
  notebook.put("successors", successors_);
  notebook.put("resumes", resumes_);
  notebook.put("lacks results", lacks_results_.load());
  notebook.put("unprintable", unprintable_);
  if (copies_) copies_->remember(notebook);
  // A page is sent whole whenever it changes.
  for (std::size_t at = 0, end = 0; at < moves_.size(); at = end) {
    end = moves_.find('\n', at) + 1;
    notebook.put(page_of("moves after", at), moves_.substr(at, end - at));
  }
  std::vector<Council::Stake> stakes(hosts_.size());
  for (Place place = 0; place < hosts_.size(); ++place)
    stakes[place].is_going = hosts_[place].is_leaving;
  // They are the last to take over, but the job rather loses output than ends.
  bool may_one_print = false;
  for (Place place = 0; place < hosts_.size() && !may_one_print; ++place) {
    may_one_print = !stakes[place].is_going && agents_.is_heard(place) &&
                    std::ranges::count(unprintable_, place) == 0;
  }
  for (const Place place : unprintable_) stakes.at(place).is_going |= may_one_print;
  if (stays_in_office_) stakes[agents_.setup().place].is_going = false;
  for (Rank rank = 0; rank < size(); ++rank) {
    notebook.put(page_of("rank", rank), ranks_[rank]);
    stakes[ranks_[rank].berth.place].ranks += ranks_[rank].is_killed ? 0 : 1;
  }
  return stakes;
}

bool RemoteRanks::has_failed_to_print() const {
  return council_ && (std::ferror(stdout) != 0 || std::ferror(stderr) != 0 ||
                      (copies_ && copies_->has_failed()));
}

/// Output that it cannot write stays with the agents, while it tries to hand over. If it cannot,
/// the output is dropped, but only once the ledger says that the job will fail for that.
bool RemoteRanks::save(Notebook notebook) {
  const auto enter = [&] {
    return council_.value().save(notebook, std::bind_front(&RemoteRanks::remember, this));
  };
  std::unique_lock lock(agents_.mutex());
  bool has_failed = !drops_output_ && has_failed_to_print();
  // There is no heir before the agents have all come, and no rank gets far until then.
  if (has_failed && council_.value().ledger().voters().empty()) {
    for (Place place = 0; place < hosts_.size(); ++place) has_failed &= !agents_.is_awaited(place);
  }
  lock.unlock();
  if (!has_failed) return enter();
  unprintable_.push_back(agents_.setup().place);
  const Clock::time_point end = Clock::now() + longest_lull;  // For an heir to come.
  while (unprintable_.size() <= most_unprintable && enter() && Clock::now() < end)
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  unprintable_.pop_back();
  lacks_results_ = true;
  const bool goes_on = enter();
  lock.lock();
  drops_output_ = true;
  for (auto& then : std::exchange(unconfirmed_, {})) after_copying(std::move(then));
  return goes_on;
}

void RemoteRanks::name_keeper(const std::string& address) {
  const std::scoped_lock lock(agents_.mutex());
  keeper_ = address;
  agents_.send_to_all({.kind = Kind::keeper, .text = address});
}

void RemoteRanks::after_copying(std::function<void()> then) {
  if (!drops_output_ && has_failed_to_print()) return unconfirmed_.push_back(std::move(then));
  copies_ ? copies_->after_copying(std::move(then)) : then();
}

void RemoteRanks::drain_printers() {
  for (Printer& printer : printers_) printer.drain();
  if (!copies_) return;
  std::promise<void> copied;
  std::unique_lock lock(agents_.mutex());
  copies_->after_copying([&] { copied.set_value(); }, /*is_final=*/true);
  lock.unlock();
  copied.get_future().wait();
  lock.lock();
}

int RemoteRanks::conclude(int status) {
  if (council_) drain_printers();
  // Agents that others have started exit with this status, so it must not change afterwards.
  if (status == 0 &&
      (council_ || !agents_.starts_agent_in(static_cast<Place>(hosts_.size() - 1)))) {
    for (Printer& printer : printers_) printer.drain();
    if (lacks_results_ || std::ferror(stdout) != 0 || std::ferror(stderr) != 0) {
      printers_[1].say("not all of the output could be written");
      status = EXIT_FAILURE;
      if (council_) drain_printers();
    }
  }
  if (council_) council_->close();
  if (const std::scoped_lock lock(agents_.mutex()); copies_) copies_->send_status(status);
  return agents_.conclude(status, printers_[1]);
}

std::vector<HostSlot> RemoteRanks::slots() const {
  std::vector<HostSlot> slots;
  slots.reserve(size());
  for (const State& rank : ranks_) slots.push_back(rank.berth.slot);
  return slots;
}

void RemoteRanks::restart(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  State& state = ranks_.at(rank);
  const Place place = state.berth.place;
  Host& host = hosts_[place];
  const bool may_reboot = host.is_leaving || host.has_notice;
  if (may_reboot && agents_.is_present(place))
    agents_.give_up(place, {no_connection}, "it has been told to end");
  agents_.summon(place, may_reboot);
  const std::uint32_t next = state.last_process + 1;
  state = {.berth = state.berth, .process = next, .resumes = resumes_, .last_process = next};
  excuse(rank);
  send_start(rank, may_reboot);
}

void RemoteRanks::send_start(Rank rank, bool may_reboot) {
  const State& state = ranks_[rank];
  Host& host = hosts_[state.berth.place];
  if (host.running.empty()) host.label = fmt::format("[{}] ", rank);
  agents_.summon(state.berth.place, may_reboot);
  host.running.insert(rank);
  send_start(rank, state);
}

void RemoteRanks::send_start(Rank rank, const State& state) {
  agents_.send(state.berth.place, {Kind::start, rank, state.process, state.resumes,
                                   window_for(size()), state.is_successor ? "successor" : ""});
}

std::optional<Ending> RemoteRanks::ending_of(Rank rank) {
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
  return agents_.silence_of(state.berth.place) < longest_lull ? state.stop : std::nullopt;
}

void RemoteRanks::kill(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  excuse(rank);
  ranks_[rank].is_killed = true;
  agents_.send(ranks_[rank].berth.place, {Kind::kill, rank, ranks_[rank].process});
}

void RemoteRanks::pass_on(int signal_number, bool ends_the_job) {
  const std::scoped_lock lock(agents_.mutex());
  agents_.send_to_all({.kind = Kind::signal, .number = static_cast<std::uint64_t>(signal_number)});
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

bool RemoteRanks::is_silent(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  const Place place = ranks_[rank].berth.place;
  return 2 * agents_.silence_of(place) > std::chrono::seconds(agents_.setup().patience);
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

bool RemoteRanks::may_finish(const membership::Job& stage) {
  const std::scoped_lock lock(agents_.mutex());
  const auto [entry, is_new] = flushes_.try_emplace({stage.stage(), stage.view().number});
  Flush& flush = entry->second;
  if (!is_new) return flush.awaited.empty();
  flush.number = flushes_.size();
  agents_.send_to_all({.kind = Kind::flush, .number = flush.number});
  for (const wire::Member& member : stage.view().places) {
    if (member.is_vacancy() || member.rank >= size()) continue;
    // A rank whose agent is lost is about to be retired, and its view then commits nothing.
    const std::optional<Ending>& ending = ranks_[member.rank].ending;
    if (!ending || ending->cause == Ending::Cause::host_lost) flush.awaited.insert(member.rank);
  }
  return flush.awaited.empty();
}

void RemoteRanks::excuse(Rank rank) {
  for (auto& [view, flush] : flushes_) flush.awaited.erase(rank);
}

void RemoteRanks::take(Place place, const Message& message) {
  Host& host = hosts_[place];
  if (message.kind == Kind::leaving && !std::exchange(host.is_leaving, true))
    host.left_at = Clock::now();
  host.has_notice |= message.kind == Kind::notice;
  if ((message.kind == Kind::notice || message.kind == Kind::leaving) && !message.text.empty())
    agents_.doom(place, message.text);
  if (message.kind == Kind::output && message.stream < printers_.size() && !is_handing_over_)
    print(place, message);
  if (message.kind == Kind::flush) {
    for (auto& [view, flush] : flushes_) {
      if (flush.number > message.number) continue;
      for (const Rank rank : host.running) flush.awaited.erase(rank);
    }
  }
  if (message.kind == Kind::drainable && !std::exchange(is_drainable_, true))
    agents_.send_to_all({Kind::drainable});
  host.has_resigned |= message.kind == Kind::resigned;
  if (take_for_successor(place, message)) return;
  if (!host.running.contains(message.rank) || ranks_[message.rank].process != message.process) {
    // The order may have been lost with an earlier supervisor.
    if (message.kind == Kind::stopped && council_)
      agents_.send(place, {Kind::kill, message.rank, message.process});
  } else if (message.kind == Kind::stopped) {
    ranks_[message.rank].stop.reset();
    if (message.number > 0) ranks_[message.rank].stop.emplace(message.number - 1);
  } else if (message.kind == Kind::ended) {
    take_end(place, message);
  } else if (message.kind == Kind::work) {
    wire::Work& work = work_[message.rank];
    work = work + wire::unpack<wire::Work>(message.text).value_or(wire::Work{});
  }
}

Ending RemoteRanks::ending_in(const Message& message) {
  return {.rank = message.rank,
          .exit = {static_cast<int>(message.number), static_cast<int>(message.stream)},
          .notes = bootstrap::Notes::parse(message.text)};
}

void RemoteRanks::take_end(Place place, const Message& message) {
  excuse(message.rank);
  const Ending ending = ending_in(message);
  if (!council_ || !ending.exit.ok()) return end(ending);
  // A success must not outlive this host while the rank's results do not.
  hosts_[place].running.erase(ending.rank);
  const auto enter = [this, ending, process = message.process] {
    if (ranks_[ending.rank].process != process) return;
    excuse(ending.rank);
    end(ending);
  };
  printers_[0].print({}, [this, enter] {
    printers_[1].print({}, [this, enter] {
      const std::scoped_lock lock(agents_.mutex());
      after_copying(enter);
    });
  });
}

void RemoteRanks::print(Place place, const Message& output) {
  auto& all = hosts_[place].lines;
  const auto lines = all.try_emplace({output.rank, output.process, output.stream},
                                     fmt::format("[{}] ", output.rank))
                         .first;
  Lines::Batch batch = lines->second.add(output.text);
  if (output.text.empty()) all.erase(lines);
  Message answer{Kind::room, output.rank, output.process, output.stream, output.text.size()};
  printers_.at(output.stream)
      .print(std::move(batch.text), [this, place, answer, wants_receipt = batch.wants_receipt] {
        const bool is_written =
            wants_receipt && is_all_written(answer.stream == 0 ? stdout : stderr);
        const std::scoped_lock lock(agents_.mutex());
        after_copying([=, this] {
          if (wants_receipt) {
            agents_.send(place, {Kind::receipt, answer.rank, answer.process, answer.stream,
                                 is_written ? 1U : 0U});
          }
          agents_.send(place, answer);
        });
      });
}

void RemoteRanks::lose(Place place, const Exit& exit, const std::string& cause) {
  Host& host = hosts_[place];
  for (auto& [stream, lines] : std::exchange(host.lines, {}))
    printers_.at(std::get<2>(stream)).print(lines.add({}).text);
  if (!host.running.empty())
    printers_[1].say(fmt::format("the job lacks its agent on {}: {}", host.name, cause));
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

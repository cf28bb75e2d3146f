// The part of `RemoteRanks` that puts ranks on other hosts: spares, successors and hosts that come.
#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "bootstrap/hosts/racks.hpp"
#include "launch/base/hosts_text.hpp"
#include "launch/pool/remote_ranks.hpp"

namespace landfall::launch {

using Kind = Message::Kind;

/// After a cut of 5 s, an agent takes up to a lull to call again.
constexpr auto longest_hiccup = std::chrono::seconds(5) + pulse_period + longest_lull;

void RemoteRanks::for_each_berth(absl::FunctionRef<void(const Berth&)> visit) const {
  for (const State& rank : ranks_) {
    if (rank.has_berth) visit(rank.berth);
  }
  for (const auto& [rank, successor] : successors_) visit(successor.berth);
  spares_.for_each(visit);
}

void RemoteRanks::name_hosts() {
  for_each_berth([this](const Berth& berth) {
    hosts_[berth.place].name = berth.slot.host;
    places_[berth.slot.host].insert(berth.place);
  });
}

std::vector<Place> RemoteRanks::places_of(const std::string& host) const {
  const auto found = places_.find(host);
  if (found == places_.end()) return {};
  return {found->second.begin(), found->second.end()};
}

/// A host that is away is tried again and again, and its failures are not worth a line each.
void RemoteRanks::take_text(Place place, std::size_t stream, std::string_view line) {
  Host& host = hosts_[place];
  if (stream == 1) host.last_error = line;
  if (host.running.empty() && agents_.is_awaited(place)) return;
  output_.print(stream, fmt::format("{}{}\n", host.label, line));
}

RemoteRanks::Presence RemoteRanks::presence(Place place) const {
  if (agents_.is_awaited(place)) return Presence::awaited;
  if (!agents_.is_present(place)) return Presence::absent;
  const Host& host = hosts_[place];
  const bool is_going = host.has_notice || host.is_released || host.is_leaving ||
                        agents_.silence_of(place) >= longest_hiccup;
  if (is_going) return Presence::going;
  if (agents_.silence_of(place) >= longest_lull) return Presence::silent;
  // A new supervisor knows of it only from the last.
  return agents_.has_arrived(place) ? Presence::heard : Presence::awaited;
}

RemoteRanks::Presence RemoteRanks::presence_of(Place place) {
  const std::scoped_lock lock(agents_.mutex());
  return presence(place);
}

std::uint64_t RemoteRanks::life_of(Place place) {
  const std::scoped_lock lock(agents_.mutex());
  return agents_.life_of(place);
}

bool RemoteRanks::has_lost_its_agent(Place place) {
  const std::scoped_lock lock(agents_.mutex());
  return presence(place) == Presence::absent && !hosts_[place].problem.empty();
}

std::map<std::string, std::uint64_t> RemoteRanks::machines() {
  const std::scoped_lock lock(agents_.mutex());
  std::map<std::string, std::uint64_t> machines;
  for (Place place = 0; place < hosts_.size(); ++place) {
    std::uint64_t& machine = machines[hosts_[place].name];
    if (machine == 0) machine = agents_.hello_of(place).value_or(Hello{}).machine;
  }
  return machines;
}

std::vector<std::string> RemoteRanks::hosts_with_notice() {
  const std::scoped_lock lock(agents_.mutex());
  std::vector<std::string> names;
  for (const Host& host : hosts_) {
    if (host.has_notice && !host.is_released) names.push_back(host.name);
  }
  return names;
}

bool RemoteRanks::is_under_notice(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  const Place place = ranks_[rank].berth.place;
  // An agent repeats its notice to a new supervisor.
  return hosts_[place].has_notice || hosts_[place].is_leaving ||
         (agents_.is_present(place) && !agents_.has_arrived(place));
}

bool RemoteRanks::may_take(const Berth& spare, bool even_if_silent) const {
  const Presence now = presence(spare.place);
  return !is_draining(spare.slot.host) && now != Presence::going &&
         (even_if_silent || now != Presence::silent) &&
         (agents_.is_present(spare.place) || agents_.starts_agent_in(spare.place));
}

bool RemoteRanks::is_fit(const Berth& spare) {
  const std::scoped_lock lock(agents_.mutex());
  return may_take(spare);
}

bool RemoteRanks::may_be_fit(const Berth& spare) {
  const std::scoped_lock lock(agents_.mutex());
  return may_take(spare, /*even_if_silent=*/true);
}

bool RemoteRanks::fall_back_on_silent_spares() {
  const std::vector<Berth>& ready = spares_.ready();
  if (std::ranges::any_of(ready, std::bind_front(&RemoteRanks::is_fit, this))) return true;
  takes_a_silent_spare_ =
      std::ranges::any_of(ready, std::bind_front(&RemoteRanks::may_be_fit, this));
  return takes_a_silent_spare_;
}

void RemoteRanks::add_host(const std::string& host, const std::vector<HostSlot>& slots) {
  const std::scoped_lock lock(agents_.mutex());
  const bool starts_agents = agents_.starts_agent_in(0);
  std::vector<HostSlot> own = slots;
  std::erase_if(own, [&](const HostSlot& slot) { return slot.host != host; });
  std::optional<Place> place;
  const auto place_for = [&](const HostSlot& slot) {
    if (!place || !agents_.shares_agents()) {
      const std::string& login = slot.login.empty() ? host : slot.login;
      place = agents_.add_place(host, starts_agents ? std::optional(login) : std::nullopt);
    }
    return *place;
  };
  for (const Berth& berth : berths_for(own, place_for)) spares_.set_aside(berth);
  hosts_.resize(agents_.places());
  name_hosts();
}

void RemoteRanks::take_racks(const std::vector<HostSlot>& slots) {
  std::map<std::string, std::string> named;
  for (const HostSlot& slot : slots) {
    if (!slot.rack.empty()) named[slot.host] = slot.rack;
  }
  std::set<const Berth*> renamed;
  for (auto& [host, absence] : spares_.absences()) {
    for (const Berth& berth : absence.berths) {
      if (named.contains(host)) renamed.insert(&berth);
    }
  }
  // An agent with LANDFALL_RACK may have enlisted without a rack, among hosts that have one.
  bool has_racks = false;
  for_each_berth([&](const Berth& berth) { has_racks |= !berth.slot.rack.empty(); });
  bootstrap::RackCheck check;
  for_each_berth([&](const Berth& berth) {
    if (!renamed.contains(&berth) && has_racks != berth.slot.rack.empty()) check.add(berth.slot);
  });
  for (const HostSlot& slot : slots) {
    if (!slot.rack.empty() || !places_.contains(slot.host)) check.add(slot);
  }
  for (auto& [host, absence] : spares_.absences()) {
    for (Berth& berth : absence.berths) {
      if (renamed.contains(&berth)) berth.slot.rack = named.at(host);
    }
  }
}

void RemoteRanks::summon(Place place) {
  const std::scoped_lock lock(agents_.mutex());
  try {
    if (agents_.starts_agent_in(place)) agents_.summon(place, Tries::once);
  } catch (const std::system_error& error) {
    hosts_[place].problem = error.what();
  }
}

std::string RemoteRanks::problem_of(const std::string& host) {
  const std::scoped_lock lock(agents_.mutex());
  for (const Place place : places_of(host)) {
    // The loss of an agent that was released says nothing of the next.
    if (!hosts_[place].problem.empty() && !hosts_[place].is_released &&
        presence(place) == Presence::absent)
      return hosts_[place].problem;
  }
  return {};
}

std::string RemoteRanks::last_problem_of(const std::string& host) {
  const std::scoped_lock lock(agents_.mutex());
  for (const Place place : places_of(host)) {
    const Host& each = hosts_[place];
    if (each.is_released || agents_.is_present(place)) continue;
    if (!each.problem.empty() || !each.last_error.empty())
      return each.problem.empty() ? each.last_error : each.problem;
  }
  return {};
}

std::ptrdiff_t RemoteRanks::count_slots_on(const std::string& host) {
  const auto is_there = [&](const Berth& berth) { return berth.slot.host == host; };
  std::ptrdiff_t count = std::ranges::count_if(spares_.ready(), is_there);
  for (const State& rank : ranks_) count += rank.has_berth && is_there(rank.berth) ? 1 : 0;
  for (const auto& [rank, successor] : successors_) count += is_there(successor.berth) ? 1 : 0;
  const auto absence = spares_.absences().find(host);
  if (absence != spares_.absences().end()) count += std::ssize(absence->second.berths);
  // With -n, the job may use fewer than the hosts file gives.
  const std::vector<HostSlot> listed = parse_hosts(agents_.setup().hosts, "the job's hosts");
  return count == 0 ? 0 : std::max(count, std::ranges::count(listed, host, &HostSlot::host));
}

void RemoteRanks::forget_problem(const std::string& host) {
  const std::scoped_lock lock(agents_.mutex());
  for (const Place place : places_of(host)) {
    hosts_[place].problem.clear();
    agents_.reprieve(place);
  }
}

void RemoteRanks::forget_last_agent(Place place) {
  const std::scoped_lock lock(agents_.mutex());
  const Host& host = hosts_[place];
  const bool has_left = host.is_released && host.is_leaving && (!council_ || host.has_resigned);
  if (host.running.empty() && agents_.is_present(place) && agents_.starts_agent_in(place) &&
      (has_left || agents_.silence_of(place) >= longest_lull))
    agents_.give_up(place, {no_connection}, {});
}

void RemoteRanks::set_draining(std::set<std::string> hosts) {
  draining_ = std::move(hosts);
  std::set<Place> places;
  for (const std::string& host : draining_)
    std::ranges::copy(places_of(host), std::inserter(places, places.end()));
  const std::scoped_lock lock(agents_.mutex());
  output_.set_draining(std::move(places));
}

bool RemoteRanks::has_passed_on_its_output(const std::string& host) {
  const std::scoped_lock lock(agents_.mutex());
  return std::ranges::all_of(places_of(host),
                             [this](Place place) { return output_.can_do_without(place); });
}

bool RemoteRanks::release(const std::string& host) {
  const std::scoped_lock lock(agents_.mutex());
  bool is_free = true;
  for (const Place place : places_of(host)) {
    Host& each = hosts_[place];
    if (presence(place) == Presence::absent) continue;
    if (!std::exchange(each.is_released, true)) agents_.send(place, {Kind::release});
    // A lasting job counts the agent's vote until it has resigned, and may have its supervisor
    // there.
    const bool is_needed = council_ && (place == agents_.setup().place ||
                                        (agents_.is_heard(place) && !each.has_resigned));
    is_free = is_free && !is_needed;
  }
  return is_free;
}

/// Only a host that has dropped out of sight comes back by itself. Any other was given up for a
/// reason that its agent does not show, as by the operator.
void RemoteRanks::free_berth(State& state, bool is_host_lost) {
  if (!std::exchange(state.has_berth, false)) return;
  const Berth& berth = state.berth;
  const std::string& host = berth.slot.host;
  if (is_draining(host)) return spares_.put(berth);
  // After a quick reboot, the agent that is heard is the next one.
  const bool has_lost_its_agent = state.ending && state.ending->cause == Ending::Cause::host_lost;
  if (has_lost_its_agent || presence(berth.place) != Presence::heard) {
    spares_.note_loss(host, Calendar::now());
  } else if (is_host_lost) {
    spares_.set_aside(host);
  }
  spares_.set_aside(berth);
}

void RemoteRanks::vacate(Rank rank) {
  if (!ranks_[rank].has_berth) return;
  const std::scoped_lock lock(agents_.mutex());
  free_berth(ranks_[rank], /*is_host_lost=*/false);
  relist(rank);
}

std::map<Rank, wire::Work> RemoteRanks::take_work() {
  const std::scoped_lock lock(agents_.mutex());
  return std::exchange(work_, {});
}

void RemoteRanks::relist(Rank rank) {
  const State& state = ranks_[rank];
  relisted_[rank] =
      (state.has_berth ? state.berth : Berth{{bootstrap::vacant_host}}).line_for(rank);
  const std::map<Rank, std::string> news{{rank, relisted_[rank]}};
  agents_.send_to_all({.kind = Kind::berths, .text = wire::pack(news)});
}

std::optional<std::string> RemoteRanks::move(Rank rank, bool is_host_lost) {
  const std::scoped_lock lock(agents_.mutex());
  State& state = ranks_[rank];
  const bool even_if_silent = std::exchange(takes_a_silent_spare_, false);
  // The lost host may be a spare that has other slots.
  const std::optional<Berth> spare = spares_.take([&](const Berth& each) {
    return may_take(each, even_if_silent) &&
           !(is_host_lost && each.slot.host == state.berth.slot.host);
  });
  if (!spare) return std::nullopt;
  hosts_[state.berth.place].running.erase(rank);
  free_berth(state, is_host_lost);
  state.berth = *spare;
  state.has_berth = state.has_moved = true;
  relist(rank);
  return spare->slot.host;
}

bool RemoteRanks::start_successor(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  const std::optional<Berth> spare =
      spares_.take([this](const Berth& each) { return may_take(each); });
  if (!spare) return false;
  State& successor = successors_[rank];
  successor = {.berth = *spare,
               .process = ++ranks_[rank].last_process,
               .resumes = resumes_,
               .is_successor = true};
  Host& host = hosts_[spare->place];
  if (host.running.empty()) host.label = fmt::format("[{}] ", rank);
  // Any news of berths has the agents say whether the job heeds notices. The spare's must know that
  // before the rank is there, and they would otherwise look only once a second.
  if (!is_drainable_)
    agents_.send_to_all({.kind = Kind::berths, .text = wire::pack(decltype(relisted_){})});
  try {
    agents_.summon(spare->place, Tries::hiccup);
    send_start(rank, successor);
  } catch (const std::system_error&) {
    successor.ending = {rank, {no_connection}, Ending::Cause::host_lost};
  }
  return true;
}

bool RemoteRanks::take_for_successor(Place place, const Message& message) {
  const auto found = successors_.find(message.rank);
  if (found == successors_.end() || found->second.berth.place != place ||
      found->second.process != message.process)
    return false;
  if (message.kind == Kind::stopped && message.number > 0)
    found->second.stop.emplace(message.number - 1);
  if (message.kind == Kind::stopped && message.number == 0) found->second.stop.reset();
  if (message.kind != Kind::ended) return true;
  found->second.ending = ending_in(message);
  ::kill(::getpid(), SIGCHLD);
  return true;
}

bool RemoteRanks::has_lost_successor(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  const State& successor = successors_.at(rank);
  return successor.ending || successor.stop || presence(successor.berth.place) == Presence::going;
}

bool RemoteRanks::is_successor_silent(Rank rank) {
  return presence_of(successors_.at(rank).berth.place) == Presence::silent;
}

void RemoteRanks::drop_successor(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  const State successor = std::move(successors_.extract(rank).mapped());
  agents_.send(successor.berth.place, {Kind::kill, rank, successor.process});
  spares_.put(successor.berth);
}

void RemoteRanks::adopt_successor(Rank rank) {
  const std::scoped_lock lock(agents_.mutex());
  State& state = ranks_[rank];
  hosts_[state.berth.place].running.erase(rank);
  free_berth(state, /*is_host_lost=*/false);
  const std::uint32_t last_process = state.last_process;
  work_.erase(rank);  // It would count against the new host.
  state = std::move(successors_.extract(rank).mapped());
  state.last_process = last_process;
  relist(rank);
  if (!state.ending) hosts_[state.berth.place].running.insert(rank);
}

}  // namespace landfall::launch

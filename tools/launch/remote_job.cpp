#include "launch/remote_job.hpp"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "bootstrap/directory/resolver.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "landfall/hosts.hpp"
#include "launch/agents.hpp"
#include "launch/job_id.hpp"
#include "launch/keeper.hpp"
#include "launch/rank_set.hpp"
#include "launch/remote_folder.hpp"
#include "launch/supervisor.hpp"
#include "launch/system.hpp"
#include "membership/keeper_line.hpp"

namespace landfall::launch {
namespace {

/// The same command in words without line breaks, which csh refuses within quotes.
Command on_one_line(Command words) {
  const auto has_a_break = [](const std::string& word) {
    return word.find('\n') != std::string::npos;
  };
  if (std::ranges::none_of(words, has_a_break)) return words;
  constexpr const char* unescape =
      R"sh(for landfall_word; do case $landfall_word in *\\*) )sh"
      R"sh(landfall_word=$(printf %b. "$landfall_word"); landfall_word=${landfall_word%.};; esac; )sh"
      R"sh(shift; set -- "$@" "$landfall_word"; done; exec "$@")sh";
  for (std::string& word : words) absl::StrReplaceAll({{"\\", R"(\\)"}, {"\n", R"(\n)"}}, &word);
  return wrapped({"/bin/sh", "-c", unescape, "landfall"}, words);
}

/// For any login shell. csh expands a ! even within quotes.
std::string shell_line(const Command& words) {
  std::string line = "exec";
  for (const std::string& word : on_one_line(words)) {
    line += " '" + absl::StrReplaceAll(word, {{"'", R"('\'')"}, {"!", R"('\!')"}}) + "'";
  }
  return line;
}

/// The ranks see only a copy, so the user's file is checked here.
std::string secret_text() {
  const std::string file = variable("LANDFALL_SECRET_FILE");
  return file.empty() ? bootstrap::make_secret_text() : bootstrap::read_secret_text(file);
}

Rank size_of(const RemoteJobSpec& spec, std::size_t slots) {
  if (spec.ranks <= slots) return spec.ranks != 0 ? spec.ranks : static_cast<Rank>(slots);
  throw std::invalid_argument(fmt::format("{} has room for {} ranks, not {}: add hosts or slots",
                                          spec.hosts_file, slots, spec.ranks));
}

/// Takes all slots of the last hosts out of the list.
std::deque<HostSlot> take_spares(std::vector<HostSlot>& slots, unsigned hosts,
                                 const std::string& source) {
  std::deque<HostSlot> spares;
  for (unsigned taken = 0; taken < hosts && !slots.empty(); ++taken) {
    const auto own = std::stable_partition(
        slots.begin(), slots.end(),
        [host = slots.back().host](const HostSlot& slot) { return slot.host != host; });
    spares.insert(spares.begin(), own, slots.end());
    slots.erase(own, slots.end());
  }
  if (!slots.empty()) return spares;
  throw std::invalid_argument(
      fmt::format("{} has no host left for the ranks, after {} spares", source, hosts));
}

std::optional<std::string> take_spare_for(HostSlot& slot, bool is_host_lost,
                                          std::deque<HostSlot>& spares) {
  // The lost host may be a spare that has other slots.
  if (is_host_lost)
    std::erase_if(spares, [&](const HostSlot& spare) { return spare.host == slot.host; });
  if (spares.empty()) return std::nullopt;
  slot = std::move(spares.front());
  spares.pop_front();
  return slot.host;
}

/// The rank would refuse this too, but the others would then have to be ended.
void check_loopback(std::span<const HostSlot> slots, const std::string& source) {
  const auto local = std::ranges::find_if(slots, [](const HostSlot& slot) {
    const auto address = bootstrap::literal_address(slot.host);
    return address && bootstrap::is_loopback(*address);
  });
  if (local == slots.end()) return;
  const bootstrap::Interfaces interfaces;
  bootstrap::Resolver resolver;
  for (const HostSlot& slot : slots) {
    const bootstrap::Endpoints found = resolver.look_up(slot.host).endpoints;
    const auto is_here = [&](const wire::Endpoint& at) { return interfaces.owns(at.address); };
    if (found.empty() || std::ranges::any_of(found, is_here)) continue;
    throw std::invalid_argument(fmt::format(
        "{} lists {} beside {}, which cannot reach it by that name: give this host's own", source,
        local->host, slot.host));
  }
}

/// Tells the ranks where the surveys will call `host`, whose name may give another address there.
std::string addresses_of(const std::string& host) {
  using namespace std::chrono_literals;
  bootstrap::Resolver resolver;
  const auto deadline = Clock::now() + 2s;
  bootstrap::Listing listing;
  while ((listing = resolver.look_up(host)).is_pending && Clock::now() < deadline)
    std::this_thread::sleep_for(2ms);
  std::string text;
  for (const wire::Endpoint& at : listing.endpoints)
    text += to_string(wire::Endpoint{at.address, /*port=*/1}) + ',';
  return text;
}

/// It is new even if the user gives one, or a second launch's restarts could enter this job.
std::string id_of(const std::string& launch) {
  const std::string given = variable("LANDFALL_JOB_ID");
  return given.empty() ? launch : given + '.' + launch;
}

/// NAME=value for each option that the user has set, and for the job's id.
Command option_assignments(Environment environment, const std::string& launch) {
  environment.merge(current_environment());
  for (const char* ours : {"PID", "NOTES", "MOVES", "RANK", "SIZE", "JOB_DIR", "HOSTS", "HOST_LIST",
                           "SECRET_FILE", "RANKS_MEET_AT"}) {
    environment.erase(std::string("LANDFALL_") + ours);
  }
  environment["LANDFALL_JOB_ID"] = id_of(launch);
  environment["LANDFALL_LAUNCH"] = launch;
  Command assignments;
  for (const auto& [name, value] : environment) {
    if (name.starts_with("LANDFALL_")) assignments.push_back(fmt::format("{}={}", name, value));
  }
  return assignments;
}

const std::string& login_of(const HostSlot& slot) {
  return slot.login.empty() ? slot.host : slot.login;
}

Command from_afar(const RemoteJobSpec& spec, const HostSlot& slot, const Command& command) {
  return wrapped(spec.remote_start, {login_of(slot), shell_line(command)});
}

/// The arguments must outlive the result.
Hosts ways_to_hosts(const RemoteJobSpec& spec, const std::vector<HostSlot>& slots,
                    const std::string& launch, Agents* agents) {
  return {[&](Rank rank) { return from_afar(spec, slots[rank], keeper::await_end(launch, rank)); },
          [&](Rank rank) { return from_afar(spec, slots[rank], keeper::probe(launch)); },
          [&slots, agents](Rank rank) {
            if (agents != nullptr)
              agents->disconnect(login_of(slots[rank]), keeper::longest_silence() / 2);
          }};
}

/// Null if no host would gain by one.
std::unique_ptr<Agents> start_agents(const RemoteJobSpec& spec, std::vector<HostSlot> slots,
                                     const std::deque<HostSlot>& spares, const Recovery& recovery) {
  // With a connection of its own, a rank takes only a few of this process's.
  constexpr std::size_t descriptors_for_a_rank = 16;
  slots.insert(slots.end(), spares.begin(), spares.end());
  if (spec.agent.empty() ||
      (spec.fan_out == 0 && slots.size() * descriptors_for_a_rank > bootstrap::descriptor_limit()))
    return nullptr;
  std::map<std::string, unsigned> counts;
  std::vector<std::string> hosts;
  for (const HostSlot& slot : slots) {
    if (++counts[login_of(slot)] == (spec.fan_out == 0 ? 2U : 1U)) hosts.push_back(login_of(slot));
  }
  if (hosts.empty()) return nullptr;
  // A terminal, as from `ssh -tt`, would change the bytes.
  constexpr const char* script =
      R"sh([ -t 1 ] && exit; [ -x "$1" ] || set -- landfall; exec "$1" agent "$0" 2>/dev/null)sh";
  if (spec.fan_out > 0 && recovery.is_on()) {
    print_whole(stderr,
                "landfall: this job is to outlive a lost host, so each host is reached from here, "
                "and not through the tree of --fan-out\n");
  }
  return std::make_unique<Agents>(
      Agents::Plan{spec.agent, spec.remote_start,
                   shell_line({"/bin/sh", "-c", script, Trunk::format, spec.agent}),
                   std::move(hosts), recovery.is_on() ? 0 : spec.fan_out});
}

}  // namespace

Command default_remote_start() {
  // A host that has died never closes or takes a connection. Once ssh has connected, it must not
  // give up before the launcher does, whose probes may make that five times as long.
  const auto seconds = keeper::longest_silence().count() / 5;
  return {"ssh",
          "-o",
          "BatchMode=yes",
          "-o",
          fmt::format("ServerAliveInterval={}", seconds),
          "-o",
          "ServerAliveCountMax=25",
          "-o",
          fmt::format("ConnectTimeout={}", 5 * seconds)};
}

int run_remote_job(const RemoteJobSpec& spec, const Recovery& recovery) {
  // Only once, since it may be a pipe.
  std::string hosts = bootstrap::read_file(spec.hosts_file, "hosts file");
  const std::vector<HostSlot> listed = parse_hosts(hosts, spec.hosts_file);
  std::vector<HostSlot> slots = listed;
  std::deque<HostSlot> spares = take_spares(slots, recovery.spare_hosts, spec.hosts_file);
  // The ranks number the slots in the order of the file.
  if (!std::equal(slots.begin(), slots.end(), listed.begin())) hosts = as_hosts_file(slots);
  const Rank size = size_of(spec, slots.size());
  recovery.check(size);
  check_loopback(std::span(slots).first(size), spec.hosts_file);
  const std::string secret = secret_text();
  const std::string launch = bootstrap::make_secret_text().substr(0, 16);
  raise_descriptor_limit();
  const Guardian guardian(spec.job_dir);
  RemoteFolder folder(guardian.job_dir(), {slots.begin(), slots.begin() + size}, secret);
  const auto gate = std::make_shared<OutputGate>();
  LaunchLog log({.secret_file = folder.secret_file(), .job_id = id_of(launch)},
                {.port = spec.keeper_port,
                 .replacement_time = recovery.replacement_time(),
                 .is_launchers = true,
                 .min_ranks = recovery.min_ranks,
                 .may_finish = std::bind_front(&OutputGate::may_finish, gate)});
  folder.name_job(log.address(), id_of(launch));

  Environment environment = spec.environment;
  // Without a recovery the log only makes errors prompt, so ranks need not be able to call here.
  environment["LANDFALL_KEEPER"] =
      log.address() + std::string(recovery.is_on() ? "" : membership::or_no_keeper);
  environment[bootstrap::called_at_variable] = addresses_of(slots.front().host);
  const Command with_options = wrapped({"env"}, option_assignments(environment, launch));

  const auto agents = start_agents(spec, {slots.begin(), slots.begin() + size}, spares, recovery);
  decltype(RankSpec::starter) starter;
  if (agents) starter = std::bind_front(&Agents::start, agents.get());
  RankSet ranks(size, Output::labelled, guardian, keeper::farewell(launch));
  const auto on_host = [&](Rank rank, const Command& variables) {
    const Command place{fmt::format("LANDFALL_RANK={}", rank),
                        fmt::format("LANDFALL_SIZE={}", size)};
    const Command kept =
        keeper::with_farewell(keeper::around(spec.command), launch, ranks.restarts_of(rank));
    return from_afar(spec, slots[rank], wrapped(wrapped(variables, place), kept));
  };
  const auto again_on_host = [&](Rank rank) {
    return on_host(rank, wrapped(with_options, {"LANDFALL_RESTARTED=1"}));
  };
  const auto start = [&](Rank rank) {
    ranks.start(rank, {.command = on_host(rank, with_options),
                       .remote_input = keeper::input(secret, hosts),
                       .restart_command = [&, rank] { return again_on_host(rank); },
                       .starter = starter});
  };
  const auto move_to_spare = [&](Rank rank, bool is_host_lost) {
    auto host = take_spare_for(slots[rank], is_host_lost, spares);
    if (host) ranks.tell_of_move(fmt::format("{} {}", rank, as_hosts_file({&slots[rank], 1})));
    return host;
  };
  return supervise(
      ranks, {.start = start,
              .recovery = recovery,
              .must_be_joined = must_be_joined(size, spec.environment),
              .location = {{"LANDFALL_JOB_DIR", guardian.job_dir()}, {"LANDFALL_HOSTS", ""}},
              .log = &log,
              .hosts = ways_to_hosts(spec, slots, launch, agents.get()),
              .gate = gate.get(),
              .on_roster = [&](const membership::Roster& roster) { folder.follow(roster, slots); },
              .move_to_spare = move_to_spare});
}

}  // namespace landfall::launch

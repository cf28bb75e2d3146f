#include "launch/commands/remote_job.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "bootstrap/directory/resolver.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "landfall/hosts.hpp"
#include "launch/agent/agent.hpp"
#include "launch/commands/lasting_job.hpp"
#include "launch/commands/remote_folder.hpp"
#include "launch/pool/pool.hpp"
#include "launch/pool/remote_ranks.hpp"
#include "launch/process/guardian.hpp"
#include "launch/process/job_id.hpp"
#include "launch/process/system.hpp"
#include "launch/supervisor/supervisor.hpp"
#include "launch/takeover/founding.hpp"
#include "launch/takeover/inquiries.hpp"
#include "membership/keeper_line.hpp"

namespace landfall::launch {
namespace {

/// Just below those of the ranks.
constexpr std::uint16_t usual_keeper_port = 24'598;
/// Those of a detached job lie below the ranks' and those that the kernel gives out.
constexpr std::uint16_t first_agents_port = 20'000;
/// Each ssh process takes a few megabytes, and each of their handshakes some CPU.
constexpr std::size_t most_agents_without_a_tree = 256;
constexpr unsigned usual_fan_out = 32;

/// The ranks see only a copy, so the user's file is checked here.
std::string secret_text() {
  const std::string file = variable("LANDFALL_SECRET_FILE");
  return file.empty() ? bootstrap::make_secret_text() : bootstrap::read_secret_text(file);
}

Rank size_of(const RemoteJobSpec& spec, std::size_t slots) {
  if (spec.ranks == 0 && spec.recovery.max_ranks != 0)
    return std::min<std::size_t>(slots, spec.recovery.max_ranks);
  if (spec.ranks <= slots) return spec.ranks != 0 ? spec.ranks : static_cast<Rank>(slots);
  throw std::invalid_argument(fmt::format("{} has room for {} ranks, not {}: add hosts or slots",
                                          spec.hosts_file, slots, spec.ranks));
}

/// Takes all slots of the last hosts out of the list.
std::vector<HostSlot> take_spares(std::vector<HostSlot>& slots, unsigned hosts,
                                  const std::string& source) {
  std::vector<HostSlot> spares;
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

/// A detached launcher runs in the first host's login, whose own variables are not for the others.
void drop_those_of_the_login(Environment& variables, const Environment& given) {
  const std::string sent = variable(sent_variable);
  const std::vector<std::string_view> names = bootstrap::split(sent, ' ');
  std::erase_if(variables, [&](const auto& each) {
    return std::ranges::count(names, each.first) == 0 && !given.contains(each.first);
  });
}

/// What follows from the hosts file and the options, and so is the same on every host.
struct Layout {
  Layout(const RemoteJobSpec& spec, bool shares_agents, bool is_detached = false)
      : recovery(spec.recovery), shares_agents(shares_agents) {
    // Only once, since it may be a pipe.
    setup.hosts = bootstrap::read_file(spec.hosts_file, "hosts file");
    const std::vector<HostSlot> listed = parse_hosts(setup.hosts, spec.hosts_file);
    std::vector<HostSlot> slots = listed;
    const std::vector<HostSlot> spare_slots =
        take_spares(slots, recovery.spare_hosts, spec.hosts_file);
    // The ranks number the slots in the order of the file.
    if (!std::equal(slots.begin(), slots.end(), listed.begin())) setup.hosts = as_hosts_file(slots);
    const Rank size = size_of(spec, slots.size());
    slots.resize(size);
    recovery.check(size);
    if (spec.scales_restarts) recovery.restarts = std::max(recovery.restarts, size / 10);
    check_loopback(slots, spec.hosts_file);

    std::map<std::string, Place> places;
    const auto place_for = [&](const HostSlot& slot) {
      const std::string& login = slot.login.empty() ? slot.host : slot.login;
      const auto [place, is_new] = places.try_emplace(login);
      if (is_new || !shares_agents) {
        place->second = static_cast<Place>(hosts.size());
        hosts.push_back(slot.host);
        setup.logins.push_back(login);
      }
      return place->second;
    };
    berths = berths_for(slots, place_for);
    spares = berths_for(spare_slots, place_for);

    setup.command = spec.command;
    setup.take_the_working_folder();
    setup.secret = secret_text();
    setup.job_id = variable("LANDFALL_JOB_ID");
    setup.patience = patience_with_silence().count();
    if (recovery.is_on()) setup.slow_after_ms = bootstrap::slow_after_from_environment().count();
    if (spec.keeper_port != 0) setup.port = spec.keeper_port + 1;
    setup.variables = options_for_ranks(spec.environment);
    if (is_detached) drop_those_of_the_login(setup.variables, spec.environment);
    setup.variables["LANDFALL_SIZE"] = std::to_string(std::max(size, recovery.max_ranks));
    if (recovery.max_ranks > size)
      setup.variables[bootstrap::founders_variable] = std::to_string(size);
    // The name of rank 0's host may give another address there than where it is called from.
    std::string& called_at = setup.variables[bootstrap::called_at_variable] = ",";
    for (const wire::Endpoint& at : addresses_of(hosts.front()))
      called_at += to_string(wire::Endpoint{at.address, /*port=*/1}) + ',';
  }

  /// See launch/commands/lasting_job.hpp.
  void make_lasting(const RemoteJobSpec& spec, const std::string& job_dir) {
    setup.names = hosts;
    setup.keeper_port = spec.keeper_port;
    setup.agents_port = spec.keeper_port != 0
                            ? spec.keeper_port - 1
                            : first_agents_port + bootstrap::random_value<std::uint16_t>() % 4000;
    setup.job_dir = job_dir.empty() ? "" : std::filesystem::absolute(job_dir);
  }

  int found(const RemoteJobSpec& spec, unsigned fan_out) {
    const bool needs_a_join =
        must_be_joined(static_cast<Rank>(berths.size()), spec.environment, spec.command);
    return found_lasting_job(std::move(setup), {recovery, berths, spares, fan_out, needs_a_join});
  }

  Recovery recovery;
  bool shares_agents;
  AgentSetup setup;
  std::vector<Berth> berths;
  std::vector<Berth> spares;
  std::vector<std::string> hosts;  ///< By place.
};

int supervise_agents(const RemoteJobSpec& spec, Layout layout, unsigned fan_out) {
  const Recovery& recovery = layout.recovery;
  layout.setup.launch = bootstrap::random_value<std::uint64_t>() | 1;
  const std::string id = layout.setup.id_of_ranks();
  raise_descriptor_limit();
  const Guardian guardian(spec.job_dir);
  RemoteRanks ranks({layout.setup, static_cast<Place>(layout.hosts.size()), fan_out,
                     guardian.registry(), layout.shares_agents},
                    layout.berths, layout.spares, recovery.max_ranks);
  const auto founders = static_cast<Rank>(layout.berths.size());
  const auto pool = std::make_shared<Pool>(ranks, recovery, founders);
  ranks.on_request = std::bind_front(&Pool::answer, pool);
  RemoteFolder folder(guardian.job_dir(), ranks.slots(), ranks.agents().setup());
  membership::KeeperSettings settings = keeper_settings_for(ranks, recovery);
  settings.port = spec.keeper_port;
  LaunchLog log({.secret_file = folder.secret_file(), .job_id = id}, settings);
  folder.name_job(log.address(), id);
  // Without a recovery the log only makes errors prompt, so ranks need not be able to call here.
  ranks.agents().begin(
      {{"LANDFALL_KEEPER",
        log.address() + std::string(recovery.is_on() ? "" : membership::or_no_keeper)}});
  return ranks.conclude(supervise(
      ranks,
      {.start = [&](Rank rank) { ranks.restart(rank); },
       .recovery = recovery,
       .must_be_joined = must_be_joined(ranks.size(), spec.environment, spec.command),
       .log = &log,
       .on_roster = [&](const membership::Roster& now) { folder.follow(now, ranks.slots()); },
       .pool = pool.get(),
       .founders = founders}));
}

/// By this host's own name if the file has that, which spares the name server a question for each
/// line from each host. Empty if the file lacks it, and the job may take more.
std::optional<Place> own_place(const Layout& layout, const std::string& given,
                               const std::string& source) {
  const std::string name = absl::AsciiStrToLower(given.empty() ? own_host() : given);
  const std::vector<std::string>& hosts = layout.hosts;
  for (const std::string& each : {name, given.empty() ? name.substr(0, name.find('.')) : name}) {
    if (const auto found = std::ranges::find(hosts, each); found != hosts.end())
      return static_cast<Place>(found - hosts.begin());
  }
  const bootstrap::Interfaces interfaces;
  std::vector<Place> places;
  for (Place place = 0; given.empty() && place < hosts.size(); ++place) {
    // The next few are asked for meanwhile.
    for (Place next = place; next < std::min<std::size_t>(place + 8, hosts.size()); ++next)
      names().look_up(hosts[next]);
    const auto is_here = [&](const wire::Endpoint& at) { return interfaces.owns(at.address); };
    if (std::ranges::any_of(addresses_of(hosts[place]), is_here)) places.push_back(place);
  }
  if (places.size() == 1) return places.front();
  if (places.empty() && layout.recovery.max_ranks > 0) return std::nullopt;
  throw std::invalid_argument(fmt::format(
      "{} of the job's hosts in {} is {}: give --host this one's name as the file has it",
      places.empty() ? "none" : "more than one", source,
      given.empty() ? "this one" : bootstrap::quote(given)));
}

/// Gets a place in the running job for a host that its file does not list.
void enlist(AgentSetup& setup, const std::string& host, const std::string& source) try {
  const auto within = bootstrap::join_timeout_from_environment();
  using namespace std::chrono_literals;
  // The first host may have been started at the same time.
  const auto call = [&, end = Clock::now() + 2 * time_to_be_called] {
    for (;; std::this_thread::sleep_for(250ms)) {
      std::optional<Carrier> supervisor = call_supervisor(setup);
      if (!supervisor) {
        learn_hosts_from_folder(setup);  // The hosts of the file may all have left.
        supervisor = call_supervisor(setup);
      }
      if (supervisor || Clock::now() >= end) return supervisor;
    }
  };
  setup.place = ask_pool({.kind = PoolRequest::Kind::enlist,
                          .hosts = host,
                          .within_ms = static_cast<std::uint64_t>(within / 1ms),
                          .knows_its_rack = !variable("LANDFALL_RACK").empty()},
                         call)
                    .place;
  setup.names.resize(std::max<std::size_t>(setup.names.size(), setup.place + 1),
                     setup.names.front());
  setup.names[setup.place] = parse_hosts(host, "--host").at(0).host;
} catch (const std::runtime_error& error) {
  throw std::runtime_error(fmt::format("{} is not in {}, and cannot be added to the job: {}",
                                       bootstrap::quote(host), source, error.what()));
}

}  // namespace

Environment options_for_ranks(Environment environment) {
  environment.merge(current_environment());
  std::erase_if(environment, [](const auto& each) { return !each.first.starts_with("LANDFALL_"); });
  environment.erase("LANDFALL_RACK");  // It tells of this host alone.
  // The agent sets most of these. An inherited one would lead into another job.
  for (const char* ours :
       {"PID", "NOTES", "NOTES_BOARD", "BERTH", "BERTHS", "RANK", "SIZE", "JOB_DIR", "HOSTS",
        "HOST_LIST", "SECRET_FILE", "RANKS_MEET_AT", "FOUNDERS", "SUCCESSOR", "NOTICE_FILE"}) {
    const auto found = environment.find(std::string("LANDFALL_") + ours);
    if (found != environment.end()) found->second.clear();
  }
  return environment;
}

Command default_remote_start() {
  // A host that has died never closes or takes a connection. Once ssh has connected, it must not
  // give up before the launcher does.
  const auto seconds = patience_with_silence().count() / 5;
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

int run_remote_job(const RemoteJobSpec& spec, const Reach& reach) {
  Layout layout(spec, reach.shares_agents, !reach.detached_in.empty());
  layout.setup.remote_start = reach.remote_start;
  layout.setup.program = this_program();
  const bool is_large = reach.shares_agents && layout.hosts.size() > most_agents_without_a_tree;
  const unsigned fan_out = reach.fan_out.value_or(is_large ? usual_fan_out : 0);
  if (!reach.detached_in.empty() && reach.shares_agents) {
    if (layout.recovery.is_on()) {
      layout.make_lasting(spec, reach.detached_in);
      layout.setup.record = contents_of(std::filesystem::path(reach.detached_in) / record_file);
      return layout.found(spec, fan_out);
    }
    layout.setup.logins.front().clear();
  }
  return supervise_agents(spec, std::move(layout), fan_out);
}

int run_as_listed_agent(const RemoteJobSpec& given, const std::string& host) {
  if (variable("LANDFALL_SECRET_FILE").empty() || variable("LANDFALL_JOB_ID").empty()) {
    throw std::invalid_argument(
        "agents find their job by LANDFALL_SECRET_FILE, a private file with the same text on every "
        "host, and LANDFALL_JOB_ID, any text that is new for each run: set both");
  }
  RemoteJobSpec spec = given;
  if (spec.keeper_port == 0) spec.keeper_port = usual_keeper_port;
  Layout layout(spec, /*shares_agents=*/true);
  AgentSetup& setup = layout.setup;
  const std::optional<Place> place = own_place(layout, host, spec.hosts_file);
  setup.place = place.value_or(0);
  setup.supervisor = {layout.hosts.front()};
  setup.work = variable("LANDFALL_PROGRAM");
  if (setup.work.empty()) setup.work = wire::pack(spec.command);
  if (layout.recovery.is_on()) {
    setup.logins.clear();
    layout.make_lasting(spec, spec.job_dir);
    if (layout.recovery.max_ranks > 0 && layout.hosts.size() == 1) {
      throw std::invalid_argument(fmt::format(
          "with --max-ranks, {} must list two hosts or more: one that has rebooted could not tell "
          "alone whether the job has gone on without it",
          spec.hosts_file));
    }
    setup.mark_file = JobMark::path_for(setup, variable("LANDFALL_SECRET_FILE"));
    std::set<Place> founders;
    for (const Berth& berth : layout.berths) founders.insert(berth.place);
    setup.founders.assign(founders.begin(), founders.end());
    if (!place) enlist(setup, host.empty() ? own_host() : host, spec.hosts_file);
    if (place && must_found_the_job(setup, /*may_grow=*/layout.recovery.max_ranks > 0))
      return layout.found(spec, /*fan_out=*/0);
  } else {
    setup.logins = {""};
    if (setup.place == 0) return supervise_agents(spec, std::move(layout), /*fan_out=*/0);
    setup.variables["LANDFALL_KEEPER"] =
        address_of(layout.hosts.front(), spec.keeper_port) + std::string(membership::or_no_keeper);
  }
  return serve_as_agent(std::move(setup));
}

}  // namespace landfall::launch

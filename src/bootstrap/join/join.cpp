#include "bootstrap/join/join.hpp"

#include <algorithm>
#include <utility>

#include "bootstrap/check_options.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/join/detours.hpp"
#include "bootstrap/join/gather.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {
namespace {

/// Where this process listens.
struct Listener {
  std::vector<os::Descriptor> sockets;
  Endpoints endpoints;  ///< Best first.
  wire::Endpoint advertised;
  wire::Cards cards{};
  bool is_verified = false;
  /// Set if the assigned port is in use, as by a stopped process that this one replaces.
  std::optional<std::string> port_conflict;
};

std::optional<Address> chosen_address(const Options& options, const Interfaces& interfaces,
                                      const std::optional<Assignment>& assignment) {
  if (!options.interface.empty()) return interfaces.choose(options.interface);
  if (assignment && assignment->address && interfaces.owns(*assignment->address)) {
    return assignment->address;
  }
  if (!assignment && options.size == 1 && options.job_dir.empty()) return loopback_address;
  return std::nullopt;
}

/// A hosts file may name one network while LANDFALL_INTERFACE picks another for the data.
/// `Joiner::listen_for` adds what the other ranks' lines tell.
std::vector<Address> addresses_to_listen_on(const Address& chosen, const Options& options,
                                            Directory& directory, const Interfaces& interfaces) {
  std::vector addresses{chosen};
  const auto assignment = directory.assignment(options.rank);
  if (!assignment) return addresses;
  const auto add = [&](const Address& address) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  };
  const Listing listing =
      directory.await_listing(options.rank, Clock::now() + options.join_timeout / 2);
  for (const wire::Endpoint& at : listing.endpoints) {
    if (const auto address = interfaces.facing(at)) add(*address);
  }
  if (assignment->address || is_loopback(chosen)) return addresses;
  // A job on one host has no other line to tell the network, if its own name gives loopback there.
  const std::string called_at = launchers_variable(called_at_variable);
  for (const std::string_view text : split(called_at, ',')) {
    const auto at = parse_endpoint(text);
    if (at && std::ranges::count(interfaces.candidates(), at->address) > 0) add(at->address);
  }
  return addresses;
}

std::string explain_conflict(Rank rank, std::uint16_t port, Directory& directory,
                             const Interfaces& interfaces) {
  std::string text = fmt::format("port {} of rank {} is in use by another process", port, rank);
  const Endpoints listed = interfaces.foreign_first(directory.look_up(rank).endpoints);
  if (listed.empty() || interfaces.owns(listed.back().address)) return text;
  return text + fmt::format(
                    ", and the rank is listed on another host, at {} (a heterogeneous srun needs "
                    "LANDFALL_HOSTS or LANDFALL_JOB_DIR)",
                    to_string(listed.front()));
}

Listener open_listener(const Options& options, Directory& directory, const Interfaces& interfaces) {
  const auto assignment = directory.assignment(options.rank);
  const auto chosen = chosen_address(options, interfaces, assignment);
  const std::vector<Address> bound =
      chosen ? addresses_to_listen_on(*chosen, options, directory, interfaces)
             : std::vector{wildcard_address(interfaces.has_ipv6())};

  Listener listener;
  listener.is_verified = chosen.has_value();
  if (assignment) {
    listener.sockets = try_listen_on_all(bound, assignment->port);
    if (listener.sockets.empty()) {
      listener.port_conflict =
          explain_conflict(options.rank, assignment->port, directory, interfaces);
      listener.sockets = try_listen_on_all(bound, assignment->spare_port);
    }
  }
  if (listener.sockets.empty()) {
    listener.sockets.push_back(
        listen_in_range(bound.front(), options.first_port, options.last_port, options.rank));
  }
  const std::uint16_t port = local_endpoint(listener.sockets.front()).port;
  for (const Address& address : chosen ? std::vector{*chosen} : interfaces.candidates()) {
    listener.endpoints.push_back({address, port});
  }
  listener.advertised = {chosen ? *chosen : interfaces.best_guess(), port};
  if (!chosen) listener.cards = interfaces.cards();
  return listener;
}

/// A script may run several programs, and only the user can say which of them belong together.
void require_stage(const Options& options) {
  if (options.stage || options.size == 1 || options.exchange) return;
  refuse(
      "rank {} was started by a script or wrapper, and not by the launcher itself, so its job "
      "needs "
      "a stage. Start the program with `exec`, or set LANDFALL_STAGE to a different name for each "
      "program and round, or use `landfall run --stage NAME` if the wrapper runs only one program",
      options.rank);
}

std::string describe_name(const Options& options, const Directory& directory) {
  const std::string stage = options.stage.value_or("");
  return (stage.empty() ? "" : fmt::format("stage {} of ", quote(stage))) +
         (directory.assignment(options.rank) ? "the job id " + quote(options.job_id)
                                             : "the job folder " + options.job_dir);
}

[[noreturn]] void refuse_used_name(const Options& options, const Directory& directory) {
  give_up(
      "{} has been used already: give each job a new {} or LANDFALL_STAGE. To replace rank {} of a "
      "job that is still running, set LANDFALL_RESTARTED=1",
      describe_name(options, directory),
      directory.assignment(options.rank) ? "LANDFALL_JOB_ID" : "folder", options.rank);
}

/// False if another process still has it at the `end`.
bool move_to_port(Joiner& joiner, std::uint16_t port, Clock::time_point end) {
  std::vector<Address> addresses;
  addresses.reserve(joiner.listeners.size());
  for (const os::Descriptor& socket : joiner.listeners)
    addresses.push_back(local_endpoint(socket).address);
  while (joiner.self.endpoint.port != port) {
    joiner.rpc.stop_serving();
    joiner.listeners = try_listen_on_all(addresses, port);
    joiner.serve_as_joining();
    if (!joiner.listeners.empty()) break;
    if (Clock::now() >= end) return false;
    joiner.rpc.wait_for(std::chrono::milliseconds(20));
  }
  joiner.self.endpoint.port = port;
  return true;
}

/// Ranks that have moved to one host may be listed with the same port. So each keeps
/// the one that it had in the last stage. Returns whether it listens there.
bool return_to_last_port(Joiner& joiner) {
  const Rank rank = joiner.self.rank;
  if (rank >= joiner.last_roster.size() || !joiner.directory.assignment(rank)) return false;
  const wire::Endpoint last = joiner.last_roster[rank].endpoint;
  const Endpoints listed =
      joiner.directory.await_listing(rank, Clock::now() + std::chrono::seconds(1)).endpoints;
  const auto is_here = [&](const wire::Endpoint& at) { return joiner.interfaces.owns(at.address); };
  if (!is_here(last) || std::ranges::any_of(listed, is_here)) return false;
  // Another of them may have taken that port for a moment.
  if (!move_to_port(joiner, last.port, joiner.deadline()))
    give_up("port {} of rank {} is in use by another process", last.port, rank);
  return true;
}

/// The roster with which the name was founded, perhaps just now. Empty if only a mark tells of it.
std::optional<Roster> find_founders(Joiner& joiner, const Listener& listener, bool is_used) {
  const bool has_vacancies = count_founders(joiner.options.size) < joiner.options.size;
  if ((joiner.options.restarted || has_vacancies) && joiner.registry != nullptr) {
    if (auto founders = joiner.registry->founders(joiner, /*must_know=*/true)) return founders;
  }
  if (is_used) return std::nullopt;
  // Founders find each other only there, or at the ports that the hosts file gives them.
  if (!return_to_last_port(joiner) && listener.port_conflict) {
    // The rank's process of the last stage may still be closing.
    const std::uint16_t port = joiner.directory.assignment(joiner.self.rank).value().port;
    if (!move_to_port(joiner, port, Clock::now() + std::chrono::seconds(1)))
      give_up("{}", *listener.port_conflict);
  }
  Roster roster = gather(joiner);
  // A rank that runs already answers with the present holders. This process's copy of the log must
  // not begin with those, or no keeper would take its reports.
  const auto has_changed = [&](const wire::Member& place) {
    return place.generation > 0 ||
           (place.is_vacancy() && !joiner.tree.absent().contains(place.rank));
  };
  if (joiner.registry != nullptr && joiner.is_founder_in(roster) &&
      std::ranges::any_of(roster, has_changed))
    joiner.registry->founders(joiner, /*must_know=*/true);
  return roster;
}

/// Joins a job that may or may not have started.
Roster join_or_replace(Joiner& joiner, const Listener& listener, bool is_used) {
  const Rank rank = joiner.self.rank;
  std::optional<Roster> roster = find_founders(joiner, listener, is_used);
  joiner.directory.mark_founded();
  if (roster && joiner.is_founder_in(*roster)) {
    joiner.self = (*roster)[rank];
    send_roster_to_children(joiner, *roster);
    take_detours(joiner, *roster);
    return std::move(*roster);
  }
  if (!joiner.options.restarted) {
    // If this process was a founder and has been replaced since, the log says so.
    if (joiner.registry != nullptr) joiner.registry->founders(joiner, /*must_know=*/false);
    refuse_used_name(joiner.options, joiner.directory);
  }
  if (joiner.registry == nullptr) {
    give_up(
        "rank {} cannot be replaced, since its job has no log. Start the job with `landfall run`, "
        "or with a job folder, or with `landfall keeper` and LANDFALL_KEEPER",
        rank);
  }
  joiner.directory.publish(rank, listener.endpoints);
  return joiner.registry->replace(joiner);
}

}  // namespace

Membership join_with(const Options& options, Registry* registry) {
  check_options(options);
  require_stage(options);
  const auto directory = open_directory(options, Role::member);
  const Interfaces interfaces;
  Listener listener = open_listener(options, *directory, interfaces);
  const bool is_used = directory->is_founded();
  if (is_used && !options.restarted) refuse_used_name(options, *directory);
  if (!is_used) directory->publish(options.rank, listener.endpoints);

  wire::Secret secret = directory->secret();
  RpcLoop rpc(secret);
  Joiner joiner{.options = options,
                .directory = *directory,
                .interfaces = interfaces,
                .listeners = listener.sockets,
                .rpc = rpc,
                .registry = registry,
                .began_at = Clock::now(),
                .self = {.life = random_value<std::uint64_t>() | 1,
                         .rank = options.rank,
                         .endpoint = listener.advertised,
                         .cards = listener.cards},
                .is_verified = listener.is_verified};
  joiner.serve_as_joining();
  // Its name is then known by the end.
  if (registry != nullptr) registry->keeper(joiner);

  Roster roster = join_or_replace(joiner, listener, is_used);
  joiner.listen_for_another_host(roster);
  rpc.stop_serving();
  secret.run = joiner.self.run;
  if (!listener.is_verified) rpc.detours().add_own(joiner.self.endpoint, loopback_address);
  return {options.rank,
          secret,
          std::move(listener.sockets),
          std::move(roster),
          joiner.revoked_channels,
          rpc.detours(),
          registry != nullptr ? registry->keeper(joiner) : std::nullopt,
          options.rack.empty() ? directory->rack_of(options.rank) : options.rack};
}

}  // namespace landfall::bootstrap

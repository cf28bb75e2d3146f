#include "bootstrap/join/join.hpp"

#include <algorithm>
#include <utility>

#include "bootstrap/check_options.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/join/detours.hpp"
#include "bootstrap/join/gather.hpp"
#include "bootstrap/join/rejoin.hpp"
#include "bootstrap/join/search.hpp"
#include "bootstrap/join/tree.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "os/elapsed_clock.hpp"

namespace landfall::bootstrap {
namespace {

/// Where this process listens.
struct Listener {
  std::vector<os::Descriptor> sockets;
  Endpoints endpoints;  ///< Best first.
  wire::Endpoint advertised;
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
  return listener;
}

bool may_replace(const Options& options) { return options.restarted || options.evict; }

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

/// Why this process must not start a new job, if it must not.
std::optional<Search> search_for(const Options& options, const Directory& directory,
                                 const Listener& listener) {
  const bool is_founded = directory.is_founded();
  if (is_founded && !may_replace(options)) refuse_used_name(options, directory);
  if (listener.port_conflict)
    return Search{.otherwise = *listener.port_conflict, .may_gather = false};
  if (!is_founded) return std::nullopt;
  return Search{.otherwise =
                    fmt::format("rank {} was restarted, but its job has ended and {} is stale",
                                options.rank, describe_name(options, directory))};
}

/// Joins a job that may or may not have started.
Roster join_or_replace(Joiner& joiner, const Listener& listener, std::optional<Search> search) {
  const Rank rank = joiner.self.rank;
  for (;;) {
    std::optional<Roster> roster = search ? find_running_job(joiner, *search) : std::nullopt;
    if (!roster) {
      if (search) joiner.directory.publish(rank, listener.endpoints);
      roster = gather(joiner);
    }
    joiner.directory.mark_founded();
    if (joiner.is_founder_in(*roster)) {
      joiner.self = (*roster)[rank];
      send_roster_to_children(joiner, *roster);
      take_detours(joiner, *roster);
      return std::move(*roster);
    }
    if (!may_replace(joiner.options)) refuse_used_name(joiner.options, joiner.directory);
    // The others know a way to the old process's address, if only by a detour.
    const Address& known = (*roster)[rank].endpoint.address;
    if (!joiner.is_verified && joiner.interfaces.owns(known)) joiner.self.endpoint.address = known;
    take_detours(joiner, *roster);
    // Any sooner, a process that is refused would hide the one that keeps the rank. Any later, the
    // next replacement could not find this one, or this one could hide its own successor.
    const auto publish = [&] {
      if (!joiner.options.exchange) joiner.directory.publish(rank, listener.endpoints);
    };
    if (take_over(joiner, *roster, publish)) {
      return std::move(*roster);
    }
    if (Clock::now() >= joiner.deadline()) {
      give_up("rank {} found its job, but the other ranks are closing, gone or cut off", rank);
    }
    // The job is out of reach for a moment, or it is an earlier one, which is ending.
    joiner.self.generation = 0;
    joiner.self.run = {};
    joiner.rpc.wait_for(std::chrono::milliseconds(50));
  }
}

}  // namespace

Membership join(const Options& options) {
  check_options(options);
  require_stage(options);
  const Clock::time_point began = os::ElapsedClock::look_for_gaps();
  const auto directory = open_directory(options, Role::member);
  const Interfaces interfaces;
  Listener listener = open_listener(options, *directory, interfaces);
  const std::optional<Search> search = search_for(options, *directory, listener);
  if (!search) directory->publish(options.rank, listener.endpoints);

  wire::Secret secret = directory->secret();
  RpcLoop rpc(secret);
  Joiner joiner{.options = options,
                .directory = *directory,
                .interfaces = interfaces,
                .listeners = listener.sockets,
                .rpc = rpc,
                .began_at = Clock::now(),
                .self = {.life = random_value<std::uint64_t>() | 1,
                         .rank = options.rank,
                         .endpoint = listener.advertised},
                .is_verified = listener.is_verified};
  std::shared_ptr<void> sign_of_life = directory->show_life(joiner.self.life);
  joiner.serve_as_joining();

  Roster roster = join_or_replace(joiner, listener, search);
  joiner.listen_for_another_host(roster);
  rpc.stop_serving();
  joiner.apply_replacements(roster);
  secret.run = joiner.self.run;
  return {options.rank,
          secret,
          std::move(listener.sockets),
          std::move(roster),
          began,
          joiner.revoked_channels,
          std::move(joiner.former_members),
          std::move(sign_of_life),
          rpc.detours()};
}

}  // namespace landfall::bootstrap

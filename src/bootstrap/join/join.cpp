#include "bootstrap/join/join.hpp"

#include <algorithm>
#include <utility>

#include "bootstrap/check_options.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/join/detours.hpp"
#include "bootstrap/join/gather.hpp"
#include "bootstrap/join/launcher_notes.hpp"
#include "bootstrap/join/rejoin.hpp"
#include "bootstrap/join/search.hpp"
#include "bootstrap/join/succession.hpp"
#include "bootstrap/join/tree.hpp"
#include "bootstrap/rpc/listener.hpp"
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
  for (const Address& address : interfaces.candidates()) {
    if (launcher_notes::has(options, launcher_notes::called_at(address))) add(address);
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

std::string has_finished(Rank rank) {
  return fmt::format(
      "rank {} was restarted in a program that it had finished: have its script skip that", rank);
}

/// Under `run --hosts` a whole script starts again, and the others may be in any of its programs.
Search search_after_restart(const Options& options) {
  namespace notes = launcher_notes;
  Search search{.otherwise =
                    fmt::format("rank {} was restarted, but its job has ended", options.rank)};
  const bool is_between = notes::has(options, notes::between);
  if (notes::has_for_command(options, notes::passed)) {
    // A script that loops comes to the same command again.
    search.otherwise = has_finished(options.rank);
    search.command = notes::command_checksum();
    search.others_may_be_between = true;
  } else if (notes::has_for_command(options, notes::started)) {
    // The ranks that had the roster may all have died before they could pass it on.
    search.launch = notes::launch_checksum(options);
    search.may_gather = search.launch != 0U;
  } else if (is_between || !notes::has(options, notes::again)) {
    search.others_may_be_late = true;
  } else {
    // Its last program may have failed, and then this is that one with other arguments.
    search.command = notes::command_checksum();
    search.others_may_be_between = true;
  }
  return search;
}

/// Why this process must not start a new job, if it must not.
std::optional<Search> search_for(const Options& options, const Directory& directory,
                                 const Listener& listener) {
  if (listener.port_conflict)
    return Search{.otherwise = *listener.port_conflict, .may_gather = false};
  if (auto error = directory.error_if_started()) return Search{.otherwise = std::move(*error)};
  // A job folder knows better whether there has been a job.
  if (!options.restarted || !directory.assignment(options.rank)) return std::nullopt;
  return search_after_restart(options);
}

/// Joins a job that may or may not have started.
Roster join_or_replace(Joiner& joiner, const Listener& listener, std::optional<Search> search) {
  constexpr std::chrono::milliseconds pause{250};
  const Rank rank = joiner.self.rank;
  for (;;) {
    std::optional<Roster> roster = search ? find_running_job(joiner, *search) : std::nullopt;
    if (!roster) {
      if (search) joiner.directory.publish(rank, listener.endpoints);
      roster = gather(joiner);
    }
    if (joiner.is_founder_in(*roster)) {
      joiner.self = (*roster)[rank];
      send_roster_to_children(joiner, *roster);
      // The root's children do it too, in case the root dies now.
      if (rank <= tree::fan_out) joiner.directory.mark_started();
      take_detours(joiner, *roster);
      return std::move(*roster);
    }
    if (const std::string why = why_no_replacement(joiner.options, (*roster)[rank]); !why.empty()) {
      // A restarted script may have skipped a program that the other ranks have yet to finish.
      const bool may_wait = search && (search->others_may_be_late || search->command);
      if (!may_wait || Clock::now() + 2 * pause >= joiner.deadline())
        give_up("rank {} cannot join: {}", rank, why);
      // That job may end only because it has waited for a replacement in vain.
      if (search->otherwise.find(why) == std::string::npos)
        search->otherwise += fmt::format(" (earlier, it could not join: {})", why);
      if (search->others_may_be_late) {
        search.reset();
      } else {
        joiner.rpc.wait_for(pause);
      }
      continue;
    }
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
      joiner.directory.mark_started();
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

Membership join(const Options& given) {
  const Options options = launcher_notes::without_spent_marks(given);
  check_options(options);
  if (launcher_notes::has_for_command(options, launcher_notes::passed) &&
      !launcher_notes::has(options, launcher_notes::between)) {
    give_up("{}", has_finished(options.rank));
  }
  launcher_notes::tell_of_next_program(options);
  const Clock::time_point began = os::ElapsedClock::look_for_gaps();
  const auto directory = open_directory(options, Role::member);
  const Interfaces interfaces;
  Listener listener = open_listener(options, *directory, interfaces);
  const std::optional<Search> search = search_for(options, *directory, listener);
  if (!search) directory->publish(options.rank, listener.endpoints);

  wire::Secret secret = directory->secret();
  RpcLoop rpc(secret);
  Joiner joiner{
      .options = options,
      .directory = *directory,
      .interfaces = interfaces,
      .listeners = listener.sockets,
      .rpc = rpc,
      .began_at = Clock::now(),
      .self = {.life = make_life(), .rank = options.rank, .endpoint = listener.advertised},
      .is_verified = listener.is_verified};
  std::shared_ptr<void> sign_of_life = directory->show_life(joiner.self.life);
  launcher_notes::tell_of_attempt(options, joiner.self.life);
  joiner.serve_as_joining();

  Roster roster = join_or_replace(joiner, listener, search);
  joiner.listen_for_another_host(roster);
  launcher_notes::tell_of_join(options, joiner.self.run, roster);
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

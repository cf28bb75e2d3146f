#include "bootstrap/join.hpp"

#include <utility>

#include "bootstrap/check_options.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/gather.hpp"
#include "bootstrap/listener.hpp"
#include "bootstrap/rejoin.hpp"
#include "bootstrap/secret.hpp"
#include "os/elapsed_clock.hpp"

namespace landfall::bootstrap {
namespace {

/// Where this process listens.
struct Listener {
  os::Descriptor socket;
  Endpoints endpoints;  ///< Best first.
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

Listener open_listener(const Options& options, const Directory& directory,
                       const Interfaces& interfaces) {
  const auto assignment = directory.assignment(options.rank);
  const auto chosen = chosen_address(options, interfaces, assignment);
  // A hosts file may name one network while LANDFALL_INTERFACE picks another for the data.
  const bool is_only_address = chosen && (!assignment || assignment->address == chosen);
  const Address bound = is_only_address ? *chosen : wildcard_address(interfaces.has_ipv6());

  Listener listener;
  listener.is_verified = chosen.has_value();
  if (assignment) {
    listener.socket = try_listen({bound, assignment->port});
    if (!listener.socket) {
      listener.port_conflict = fmt::format("port {} of rank {} is in use by another process",
                                           assignment->port, options.rank);
    }
  }
  if (!listener.socket) {
    listener.socket = listen_in_range(bound, options.first_port, options.last_port, options.rank);
  }
  const std::uint16_t port = local_endpoint(listener.socket).port;
  for (const Address& address : chosen ? std::vector{*chosen} : interfaces.candidates()) {
    listener.endpoints.push_back({address, port});
  }
  return listener;
}

Roster rejoin(Joiner& joiner, const Listener& listener, std::string_view otherwise) {
  Roster roster = find_running_job(joiner, otherwise);
  joiner.directory.publish(joiner.self.rank, listener.endpoints);
  if (!take_over(joiner, roster))
    give_up("{}: the job's other ranks are closing or gone", otherwise);
  return roster;
}

/// Joins a job that may or may not have started.
Roster join_or_replace(Joiner& joiner) {
  for (;;) {
    Roster roster = gather(joiner);
    if (roster[joiner.self.rank].life == joiner.self.life) {
      joiner.self = roster[joiner.self.rank];
      send_roster_to_children(joiner, roster);
      return roster;
    }
    if (take_over(joiner, roster)) return roster;
    // The roster came from an earlier job with the same hosts and secret, which is ending. Retry.
    joiner.self.generation = 0;
    joiner.rpc.wait_for(std::chrono::milliseconds(50));
    joiner.replacements.clear();
  }
}

}  // namespace

Membership join(const Options& options) {
  check_options(options);
  const Clock::time_point began = os::ElapsedClock::look_for_gaps();
  const auto directory = open_directory(options, Role::member);
  const Interfaces interfaces;
  Listener listener = open_listener(options, *directory, interfaces);
  const auto only_as_replacement =
      listener.port_conflict ? listener.port_conflict : directory->error_if_started();
  if (!only_as_replacement) directory->publish(options.rank, listener.endpoints);

  const wire::Secret secret = directory->secret();
  RpcLoop rpc(secret);
  Joiner joiner{.options = options,
                .directory = *directory,
                .interfaces = interfaces,
                .listener = listener.socket,
                .rpc = rpc,
                .deadline = Clock::now() + options.join_timeout,
                .self = {.life = random_value<std::uint64_t>() | 1,
                         .rank = options.rank,
                         .endpoint = listener.endpoints.front()},
                .is_verified = listener.is_verified};
  joiner.serve_as_joining();

  Roster roster = only_as_replacement ? rejoin(joiner, listener, *only_as_replacement)
                                      : join_or_replace(joiner);
  rpc.stop_serving();
  joiner.apply_replacements(roster);
  return {options.rank, secret, std::move(listener.socket), std::move(roster), began};
}

}  // namespace landfall::bootstrap

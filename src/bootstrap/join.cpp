#include "bootstrap/join.hpp"

#include <utility>

#include "bootstrap/check_options.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/gather.hpp"
#include "bootstrap/listener.hpp"
#include "bootstrap/rejoin.hpp"
#include "bootstrap/secret.hpp"

namespace landfall::bootstrap {
namespace {

/// Where this process listens.
struct Doorway {
  os::Descriptor listener;
  Endpoints endpoints;  ///< Best first.
  bool is_settled = false;
  /// Set if the appointed port was taken, as it is by a stopped process that this one replaces.
  std::optional<std::string> obstacle;
};

std::optional<Address> chosen_address(const Options& options, const Interfaces& interfaces,
                                      const std::optional<Appointment>& appointment) {
  if (!options.interface.empty()) return interfaces.choose(options.interface);
  if (appointment && appointment->address && interfaces.owns(*appointment->address)) {
    return appointment->address;
  }
  if (!appointment && options.size == 1 && options.job_dir.empty()) return loopback_address;
  return std::nullopt;
}

Doorway open_doorway(const Options& options, const Directory& directory,
                     const Interfaces& interfaces) {
  const auto appointment = directory.appointment(options.rank);
  const auto chosen = chosen_address(options, interfaces, appointment);
  // A hosts file may name one network while LANDFALL_INTERFACE picks another for the data.
  const bool is_only_address = chosen && (!appointment || appointment->address == chosen);
  const Address bound = is_only_address ? *chosen : wildcard_address(interfaces.has_ipv6());

  Doorway doorway;
  doorway.is_settled = chosen.has_value();
  if (appointment) {
    doorway.listener = try_listen({bound, appointment->port});
    if (!doorway.listener) {
      doorway.obstacle = fmt::format("port {} of rank {} is in use by another process",
                                     appointment->port, options.rank);
    }
  }
  if (!doorway.listener) {
    doorway.listener = listen_in_range(bound, options.first_port, options.last_port, options.rank);
  }
  const std::uint16_t port = local_endpoint(doorway.listener).port;
  for (const Address& address : chosen ? std::vector{*chosen} : interfaces.candidates()) {
    doorway.endpoints.push_back({address, port});
  }
  return doorway;
}

Roster rejoin(Newcomer& me, const Doorway& doorway, std::string_view otherwise) {
  Roster roster = find_running_job(me, otherwise);
  me.directory.publish(me.self.rank, doorway.endpoints);
  if (!take_over(me, roster)) give_up("{}: the job's other ranks are closing or gone", otherwise);
  return roster;
}

/// Joins a job that may or may not have started.
Roster meet(Newcomer& me) {
  for (;;) {
    Roster roster = gather(me);
    if (roster[me.self.rank].life == me.self.life) {
      me.self = roster[me.self.rank];
      hand_down(me, roster);
      return roster;
    }
    if (take_over(me, roster)) return roster;
    // That was the end of an earlier job with the same hosts and secret. Ours comes after it.
    me.self.generation = 0;
    me.switchboard.wait_for(std::chrono::milliseconds(50));
    me.replacements.clear();
  }
}

}  // namespace

Membership join(const Options& options) {
  check_options(options);
  const Clock::time_point began = Clock::now();
  const auto directory = open_directory(options, Role::member);
  const Interfaces interfaces;
  Doorway doorway = open_doorway(options, *directory, interfaces);
  const auto only_as_replacement = doorway.obstacle ? doorway.obstacle : directory->sign_of_start();
  if (!only_as_replacement) directory->publish(options.rank, doorway.endpoints);

  const wire::Secret secret = directory->secret();
  Switchboard switchboard(secret);
  Newcomer me{.options = options,
              .directory = *directory,
              .interfaces = interfaces,
              .listener = doorway.listener,
              .switchboard = switchboard,
              .deadline = Clock::now() + options.join_timeout,
              .self = {.life = random_value<std::uint64_t>() | 1,
                       .rank = options.rank,
                       .endpoint = doorway.endpoints.front()},
              .is_settled = doorway.is_settled};
  me.put_off_everyone();

  Roster roster = only_as_replacement ? rejoin(me, doorway, *only_as_replacement) : meet(me);
  switchboard.stop_serving();
  me.apply_replacements(roster);
  return {options.rank, secret, std::move(doorway.listener), std::move(roster), began};
}

}  // namespace landfall::bootstrap

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bootstrap/address.hpp"

namespace landfall::bootstrap {

/// The addresses of this host, or rather of this network namespace.
class Interfaces {
 public:
  Interfaces();

  /// Those that another host might reach, most promising first. Loopback only if there is no other.
  [[nodiscard]] std::vector<Address> candidates() const;
  /// To advertise in a job that has met no other host. A bridge may lead only to containers.
  [[nodiscard]] Address best_guess() const;
  /// The fastest network cards, one for each IPv4 subnet, if there are several. Bridges and tunnels
  /// are left out, since they lead to containers or to other sites.
  [[nodiscard]] wire::Cards cards() const;
  /// The best one that `wanted` names, as `Options::interface` does. Throws if there is none.
  [[nodiscard]] Address choose(const std::string& wanted) const;

  /// Puts this host's own addresses last. Another host may have the same one, as on a Docker
  /// bridge, and dialling it would only reach this host.
  [[nodiscard]] Endpoints foreign_first(Endpoints endpoints) const;

  /// This host's address in the network of `endpoint`: that very one if it is this host's, or else
  /// the one from which a call to it would come. Nothing if there is no route. It sends no packet.
  [[nodiscard]] std::optional<Address> facing(const wire::Endpoint& endpoint) const;

  [[nodiscard]] bool owns(const Address& address) const;
  /// Whether it is in one of this host's subnets.
  [[nodiscard]] bool is_neighbour(const Address& address) const;
  [[nodiscard]] bool has_ipv6() const;
  /// Apart from loopback.
  [[nodiscard]] bool has_only_link_local() const;
  /// The same in all processes that have the same addresses.
  [[nodiscard]] std::uint64_t host_key() const;

 private:
  struct Entry {
    std::string name;
    Address address;
    bool has_carrier;
    int speed_mbit_s;
    unsigned prefix_bits;
    bool can_broadcast;  ///< Loopback and tunnels cannot.

    [[nodiscard]] bool is_card() const;
  };

  std::vector<Entry> entries_;
  bool has_link_local_ = false;
};

}  // namespace landfall::bootstrap

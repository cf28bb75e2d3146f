#pragma once

#include <map>

#include "wire/member.hpp"

namespace landfall::wire {

/// Where this process dials the hosts that it cannot reach at the address that they advertise.
class Detours {
 public:
  using Address = decltype(Endpoint::address);

  void add(const Address& from, const Address& to) { addresses_[from] = to; }
  /// For a process that listens on all addresses. Its calls to itself then need no card.
  void add_own(const Endpoint& own, const Address& loopback) {
    own_ = own;
    loopback_ = loopback;
  }

  [[nodiscard]] Endpoint to(Endpoint endpoint) const {
    if (endpoint == own_) return {loopback_, endpoint.port};
    if (const auto found = addresses_.find(endpoint.address); found != addresses_.end())
      endpoint.address = found->second;
    return endpoint;
  }

 private:
  std::map<Address, Address> addresses_;
  Endpoint own_{};
  Address loopback_{};
};

}  // namespace landfall::wire

#pragma once

#include <functional>
#include <string>
#include <vector>

#include "chaos/random.hpp"
#include "chaos/record/fault.hpp"
#include "launch/process/command.hpp"

namespace landfall::chaos {

/// The rules of nftables by which one host harms its connections with some others. A host has one
/// filter at a time.
class PacketFilter {
 public:
  /// Wraps a command so that it runs on the host.
  using OnHost = std::function<launch::Command(const launch::Command&)>;

  PacketFilter(OnHost on_host, std::vector<std::string> other_addresses)
      : on_host_(std::move(on_host)), others_(std::move(other_addresses)) {}

  /// Starts a `reject`, a `sever` or a `firewall`, in a form that it draws.
  void raise(Fault::Kind kind, Random& random);
  /// Ends it, and says what was done and how many packets that hit.
  std::string lift();

 private:
  struct Connection {
    std::string own_port;
    std::string address;
    std::string port;
  };
  struct Rules {
    std::string sets{};
    std::string input{};
    std::string output{};
  };

  void reject();
  void sever(Random& random);
  void block_calls(Random& random);

  [[nodiscard]] std::vector<Connection> some_connections(Random& random) const;
  void destroy(const std::vector<Connection>& connections) const;
  void install(const Rules& rules) const;

  OnHost on_host_;
  std::vector<std::string> others_;
  std::string description_;
};

}  // namespace landfall::chaos

#pragma once

#include <future>
#include <string>

#include "os/descriptor.hpp"

namespace landfall::test {

/// Runs the present test again in namespaces of its own, with loopback up. True in that process.
///
///     if (!isolate()) return;
bool isolate();

/// A network namespace with a host name and an /etc/hosts of its own. Needs `isolate`.
class Host {
 public:
  Host();

  /// Runs `function` on a thread that lives on this host.
  template <typename Function>
  auto start(Function function) const {
    return std::async(std::launch::async, [this, function] {
      enter();
      return function();
    });
  }

  /// Runs the lines of `ip -batch`.
  void ip(const std::string& commands) const;
  /// Joins the two by a link that has the name `interface` at both ends.
  void connect(const Host& other, const std::string& interface) const;
  /// For threads that start afterwards.
  void set_names(std::string host_name, std::string hosts_file);

 private:
  void enter() const;

  os::Descriptor network_;
  std::string host_name_;
  std::string hosts_file_;
};

}  // namespace landfall::test

#pragma once

#include <atomic>
#include <string>

#include "os/descriptor.hpp"

namespace landfall::test {

/// Takes all TCP that leaves this rank's own network, as a service mesh does: it accepts first, and
/// connects afterwards. It lasts as long as the process.
class Proxy {
 public:
  static Proxy& start();

  /// The connections that are open go on being read, and what they send is dropped.
  void swallow(bool outward) {
    (outward ? swallowed_outward_ : swallowed_inward_) = accepted_.load();
  }

  /// Connects from each caller's own port number, on another IPv4 address of this host.
  void keep_ports_on(const std::string& address);

 private:
  Proxy();
  void bind_like_caller(const os::Descriptor& far, const os::Descriptor& near) const;
  void serve(const os::Descriptor& near, unsigned number) const;

  os::Descriptor listener_;
  std::atomic<std::uint32_t> other_address_ = 0;
  std::atomic<unsigned> accepted_ = 0;
  std::atomic<unsigned> swallowed_outward_ = 0;
  std::atomic<unsigned> swallowed_inward_ = 0;
};

}  // namespace landfall::test

#pragma once

#include <atomic>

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

 private:
  Proxy();
  void serve(const os::Descriptor& near, unsigned number) const;

  os::Descriptor listener_;
  std::atomic<unsigned> accepted_ = 0;
  std::atomic<unsigned> swallowed_outward_ = 0;
  std::atomic<unsigned> swallowed_inward_ = 0;
};

}  // namespace landfall::test

#pragma once

#include <string>
#include <vector>

#include "landfall/thread_pool.hpp"
#include "replay/messaging/landfall_messenger.hpp"

namespace landfall::bench {

/// Lets a peer without a launcher find its ranks wherever Landfall can: it joins a Landfall job,
/// swaps addresses, and leaves again before anything is measured.
class Roster {
 public:
  [[nodiscard]] Rank rank() const { return messenger_.rank(); }
  [[nodiscard]] Rank size() const { return messenger_.size(); }
  [[nodiscard]] std::string host() { return messenger_.host(); }

  /// Every rank's bytes, in rank order.
  std::vector<std::string> exchange(const std::string& mine);

 private:
  ThreadPool pool_{1, WorkerClass::normal};
  replay::LandfallMessenger messenger_{pool_};
};

struct Interface {
  std::string name;
  std::string address;
};

/// The local interface that has this name or this address. Throws if there is none.
Interface find_interface(const std::string& name_or_address);

}  // namespace landfall::bench

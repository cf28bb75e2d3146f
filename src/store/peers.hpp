#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "store/host.hpp"
#include "store/messages.hpp"

namespace landfall::store {

/// The program knows nothing of the store's own sends and receives. So this gives the cause of
/// one's failure as that of the program's `operation`.
Error restated_for(std::string_view operation, const Error& error);

/// Sends control messages, and notices the loss of the ranks that this store is waiting for.
class Peers {
 public:
  /// The rank is watched while any copy of this exists.
  using Watch = std::shared_ptr<const void>;
  using LossHandler = Function<void(Rank, const Error&)>;

  Peers(Host& host, Identity self, LossHandler on_loss);

  [[nodiscard]] const Identity& self() const { return self_; }
  // Any thread may call the next two.

  /// An earlier process of this rank had other ids, so no answer to it can be taken for one's own.
  std::uint64_t next_id() { return ++last_id_; }

  /// Messages to one rank arrive in order, unless its session ends.
  void tell(Rank rank, const Control& control, ConstBuffer payload = {}, Callback sent = {});

  [[nodiscard]] Watch watch(Rank rank);
  /// Tells a stopped rank from a busy one, long before it is lost. One call probes it, and a later
  /// one finds that the probe has gone unconfirmed.
  bool is_silent(Rank rank);
  void handle(Rank /*source*/, const Probe& /*probe*/) {}

 private:
  struct Guard;

  Host& host_;
  Identity self_;
  LossHandler on_loss_;
  std::atomic<std::uint64_t> last_id_;
  std::map<Rank, std::weak_ptr<Guard>> guards_;
  std::map<Rank, Clock::time_point> probed_at_;  ///< Until the probe is confirmed.
};

}  // namespace landfall::store

#pragma once

#include <atomic>
#include <functional>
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
  // Any thread may call the next four.

  /// An earlier process of this rank had other ids, so no answer to it can be taken for one's own.
  std::uint64_t next_id() { return ++last_id_; }

  /// Messages to one rank arrive in order, unless its session ends.
  void tell(Rank rank, const Control& control, ConstBuffer payload = {}, Callback sent = {});
  /// For a get's first `Ask`, which its poster sends. False while so many are unconfirmed that the
  /// next should wait for its turn.
  [[nodiscard]] bool may_ask_at_once() const {
    return first_asks_.load(std::memory_order_relaxed) < most_unconfirmed;
  }
  void ask_at_once(Rank owner, const Ask& ask, Callback sent);

  /// An `Ask` or a `Grant`. Messages keep their order once they are sent, so most of a long line of
  /// these waits here, by priority.
  struct InTurn {
    Control control;
    Pinned payload{};
  };
  void tell_in_turn(Rank rank, std::int32_t priority, InTurn message);
  /// An `Ask` that has waited is sent only if this still says yes.
  void set_ask_check(std::function<bool(Rank, const Ask&)> is_wanted) {
    is_wanted_ = std::move(is_wanted);
  }
  /// The channel has ended.
  void drop_waiting();

  [[nodiscard]] Watch watch(Rank rank);
  /// Tells a stopped rank from a busy one, long before it is lost. One call probes it, and a later
  /// one finds that the probe has gone unconfirmed.
  bool is_silent(Rank rank);
  void handle(Rank /*source*/, const Probe& /*probe*/) {}

 private:
  struct Guard;
  struct Line {
    unsigned unconfirmed = 0;
    std::multimap<std::int32_t, InTurn, std::greater<>> waiting;
  };

  static constexpr unsigned most_unconfirmed = 512;

  void send_from(Line& line, Rank rank, InTurn message);

  Host& host_;
  Identity self_;
  LossHandler on_loss_;
  std::atomic<std::uint64_t> last_id_;
  std::atomic<unsigned> first_asks_ = 0;  ///< Unconfirmed.
  std::map<Rank, Line> lines_;
  std::function<bool(Rank, const Ask&)> is_wanted_;
  std::map<Rank, std::weak_ptr<Guard>> guards_;
  std::map<Rank, Clock::time_point> probed_at_;  ///< Until the probe is confirmed.
};

}  // namespace landfall::store

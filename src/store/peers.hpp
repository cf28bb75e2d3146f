#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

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
///
/// The messages that come up together for one rank travel in one *parcel*.
class Peers {
 public:
  /// The rank is watched while any copy of this exists.
  using Watch = std::shared_ptr<const void>;
  using LossHandler = Function<void(Rank, const Error&)>;

  Peers(Host& host, Identity self, LossHandler on_loss);

  [[nodiscard]] const Identity& self() const { return self_; }
  // Any thread may call the next three.

  /// An earlier process of this rank had other ids, so no answer to it can be taken for one's own.
  std::uint64_t next_id() { return (std::uint64_t{self_.generation} << 40U) + host_.next_number(); }
  /// For a get's first `Ask`, which its poster sends. False once a few are unconfirmed, since the
  /// control thread is then awake, and can put many into a parcel.
  [[nodiscard]] bool may_ask_at_once() const {
    return first_asks_.load(std::memory_order_relaxed) < most_first_asks;
  }
  void ask_at_once(Rank owner, const Ask& ask, Callback sent);

  /// Messages to one rank arrive in order, unless its session ends.
  void tell(Rank rank, const Control& control, Function<void()> sent = {});
  /// Sends what the rank has been told ahead of the next post.
  void flush(Rank rank);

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
  /// The channel has ended. Nothing more is sent.
  void drop_waiting();
  /// Whether all that has been told is confirmed, and no rank is watched.
  [[nodiscard]] bool is_idle() const;

  [[nodiscard]] Watch watch(Rank rank);
  /// Tells a stopped rank from a busy one, long before it is lost. One call probes it, and a later
  /// one finds that the probe has gone unconfirmed.
  bool is_silent(Rank rank);
  void handle(Rank /*source*/, const Probe& /*probe*/) {}

 private:
  struct Guard;
  struct Parcel {
    absl::InlinedVector<Header, 2> headers;
    absl::InlinedVector<Pinned, 2> payloads;  ///< Of the headers that have `payload_bytes`.
    std::vector<Function<void()>> sent;
    std::size_t bytes = 0;
    std::size_t charge = 0;  ///< Of those that came in turn.
    std::int32_t priority = INT32_MIN;
    bool has_grants = false;
  };
  struct Line {
    std::unique_ptr<Parcel> open;
    std::size_t unconfirmed_parcels = 0;
    std::size_t charge = 0;  ///< Of its parcels, the open one too.
    bool is_flush_due = false;
    absl::btree_multimap<std::int32_t, InTurn, std::greater<>> waiting;
  };

  static constexpr unsigned most_first_asks = 8;

  Parcel& add(Line& line, Rank rank, const Control& control, Pinned payload);
  void add_in_turn(Line& line, Rank rank, std::int32_t priority, InTurn message);
  void flush(Line& line, Rank rank);
  void handle_sent(Line& line, Rank rank, Parcel& parcel, const Error& error);
  void check_for_room(const Error& error);

  Host& host_;
  Identity self_;
  LossHandler on_loss_;
  std::atomic<unsigned> first_asks_ = 0;  ///< Unconfirmed.
  std::map<Rank, Line> lines_;
  bool has_ended_ = false;
  std::function<bool(Rank, const Ask&)> is_wanted_;
  std::map<Rank, std::weak_ptr<Guard>> guards_;
  std::map<Rank, Clock::time_point> probed_at_;  ///< Until the probe is confirmed.
};

}  // namespace landfall::store

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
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
///
/// An owner reads every ask, so it is the asker that must hold back those whose grants would pile
/// up. It has a *window* of asks for each owner, which that owner reopens as its grants leave.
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
  /// control thread is then awake, and can put many into a parcel. False too if a window is full.
  [[nodiscard]] bool may_ask_at_once() const {
    return first_asks_.load(std::memory_order_relaxed) < most_first_asks &&
           full_windows_.load(std::memory_order_relaxed) == 0;
  }
  void ask_at_once(Rank owner, const Ask& ask, Callback sent);

  /// Messages to one rank arrive in order, unless its session ends.
  void tell(Rank rank, const Control& control, Function<void()> sent = {});
  /// Sends what the rank has been told ahead of the next post.
  void flush(Rank rank);

  // Messages keep their order once they are sent, so most of a long line of asks or grants waits
  // here, by priority.
  void ask_in_turn(Rank owner, const Ask& ask);
  void grant_in_turn(Rank rank, std::int32_t priority, const Grant& grant, Pinned payload);
  /// Sends `AskAgain`, ahead of those.
  void ask_again_in_turn(Rank rank, std::uint16_t bucket);
  [[nodiscard]] std::size_t waiting_grants() const { return waiting_grants_; }
  /// Counts one that goes by `ask_at_once` in the owner's window.
  void count_ask(Rank owner) { count_ask(lines_[owner], owner); }
  void handle(Rank source, const BatchEnd& end);
  void handle(Rank source, const BatchDone& done);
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
  template <typename T>
  using ByPriority = absl::btree_multimap<std::int32_t, T, std::greater<>>;
  struct Line {
    std::unique_ptr<Parcel> open;
    std::size_t unconfirmed_parcels = 0;
    std::size_t charge = 0;  ///< Of its parcels, the open one too.
    bool is_flush_due = false;

    // As an asker.
    ByPriority<Ask> asks;
    std::size_t asks_in_batch = 0;
    std::size_t open_batches = 0;
    Watch watch;  ///< While a batch is open, since no answer comes if the session ends.

    // As an owner.
    ByPriority<std::pair<Grant, Pinned>> grants;
    absl::btree_set<std::uint16_t> buckets_to_ask_again;
    std::size_t batches_owed = 0;
    std::size_t grants_since_answer = 0;
    unsigned ties = 0;  ///< Between the priorities of an ask and a grant.
  };

  static constexpr unsigned most_first_asks = 8;

  Parcel& add(Line& line, Rank rank, const Control& control, Pinned payload);
  /// Whether it has less under way than that many halves of what it may.
  [[nodiscard]] bool has_room(const Line& line, std::size_t halves = 2) const;
  [[nodiscard]] bool is_window_full(const Line& line) const {
    return line.open_batches >= batches_in_a_window_;
  }
  void add_in_turn(Line& line, Rank rank, std::int32_t priority, const Control& control,
                   Pinned payload = {});
  static bool is_turn_of_an_ask(Line& line);
  void add_waiting(Line& line, Rank rank);
  void add_ask(Line& line, Rank owner, const Ask& ask);
  void add_next_grant(Line& line, Rank rank);
  void count_ask(Line& line, Rank owner);
  void set_open_batches(Line& line, Rank owner, std::size_t count);
  void flush(Line& line, Rank rank);
  void handle_sent(Line& line, Rank rank, Parcel& parcel, const Error& error);
  void check_for_room(const Error& error);

  Host& host_;
  Identity self_;
  LossHandler on_loss_;
  std::atomic<unsigned> first_asks_ = 0;  ///< Unconfirmed.
  const std::size_t batches_in_a_window_;
  std::atomic<unsigned> full_windows_ = 0;
  std::map<Rank, Line> lines_;
  std::size_t charge_ = 0;  ///< Of all lines, and for each of their unconfirmed parcels.
  std::size_t waiting_grants_ = 0;
  bool has_ended_ = false;
  std::function<bool(Rank, const Ask&)> is_wanted_;
  std::map<Rank, std::weak_ptr<Guard>> guards_;
  std::map<Rank, Clock::time_point> probed_at_;  ///< Until the probe is confirmed.
};

}  // namespace landfall::store

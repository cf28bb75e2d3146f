#pragma once

#include <memory>
#include <vector>

#include "protocol/messaging/backlog.hpp"
#include "protocol/messaging/context.hpp"
#include "protocol/messaging/early_budget.hpp"
#include "protocol/messaging/matcher.hpp"

namespace landfall::protocol {

/// The receiver's side of a refusal: it turns a sender away, asks it for the tags that have
/// receives, and lets it stream again. Outbox has the sender's side.
///
/// A new receive only leaves a Want behind, whatever the number of refused senders. Each sender is
/// told of these as fast as it acknowledges. One that has more to be told than it has tags waiting
/// is asked to probe those again instead.
class Backpressure {
 public:
  Backpressure(Rank job_size, SessionLayer& sessions, Matcher& matcher, const EarlyBudget& budget,
               Backlog& backlog);

  /// Refuses the message that has just come from `peer`, and all behind it.
  void refuse(Peer& peer, std::uint64_t charge);
  /// `spare_room` is for messages that a subscription or an offer handler could take.
  void handle_probe(Peer& peer, const wire::Frame& probe, std::uint64_t spare_room);
  void handle_caught_up(Peer& peer);
  void handle_acknowledged(Peer& peer);
  void forget(Peer& peer);

  /// Has refused senders asked for the tag, for as long as `want` keeps what this puts in it.
  void ask(std::unique_ptr<Want>& want, const Key& tag, const Sources& sources,
           bool is_for_subscription = false);
  /// Has refused senders probe all their tags again.
  void ask_for_probes();
  /// Lets one refused peer stream again, if there is room for it.
  void resume_a_sender(bool is_tick);

  /// Whether no sender is held up.
  [[nodiscard]] bool is_idle() const { return probers_ == 0 && awaiting_resume_.empty(); }
  /// Whether any sender, or this one, waits to be asked.
  [[nodiscard]] bool has_probers() const { return probers_ > 0; }
  [[nodiscard]] bool is_probing(Rank rank) const {
    return senders_[rank] && senders_[rank]->is_probing;
  }

 private:
  using Wants = SortedSet<Want, &Want::hook>;

  /// A peer that has been refused at some time.
  struct Sender {
    Peer* peer = nullptr;
    std::uint64_t refused_bytes = 0;  ///< What the refused message would have been charged.
    std::uint64_t held_bytes = 0;     ///< What it held then.
    bool is_probing = false;
    bool has_own_news = false;     ///< An own want has put it among those that are behind.
    std::uint32_t tags = 0;        ///< How many it has sends on, as of its last probe.
    std::uint64_t told_up_to = 0;  ///< The serial of the last shared want that it knows.
    Wants own_wants{};
    FrameWindow window{};
    ListHook awaits_wants{};
    ListHook awaits_resume{};
  };

  Sender& sender_of(Peer& peer);
  void start_telling();
  void tell(Sender& sender);
  void tell(Sender& sender, const Want& want);
  bool send_want(Peer& peer, const Key& tag, std::uint64_t spare_room);

  SessionLayer& sessions_;
  Matcher& matcher_;
  const EarlyBudget& budget_;
  Backlog& backlog_;
  Wants shared_wants_;
  std::uint64_t serial_ = 0;
  std::uint64_t probes_asked_at_ = 0;  ///< The serial of the last `ask_for_probes`.
  std::uint64_t own_serial_ = 0;
  /// A prober that is in neither waits for its window to open.
  List<Sender, &Sender::awaits_wants> up_to_date_;
  List<Sender, &Sender::awaits_wants> behind_;
  List<Sender, &Sender::awaits_resume> awaiting_resume_;
  std::vector<std::unique_ptr<Sender>> senders_;
  Rank probers_ = 0;
  bool is_telling_ = false;
};

}  // namespace landfall::protocol

#pragma once

#include "protocol/messaging/backlog.hpp"
#include "protocol/messaging/fetches.hpp"
#include "protocol/messaging/matcher.hpp"

namespace landfall::protocol {

class Revocations;
class StandingReceives;

/// Takes each receive from its match to its completion, in the order of its tag.
class Deliveries {
 public:
  Deliveries(const Context& context, Failures& failures, const Revocations& revocations,
             StandingReceives& standing, EarlyBudget& budget, Matcher& matcher, Backlog& backlog)
      : context_(context),
        failures_(failures),
        revocations_(revocations),
        standing_(standing),
        budget_(budget),
        matcher_(matcher),
        backlog_(backlog) {}

  /// Counts `receive` among those of the one peer that it names.
  void enrol(Operation& receive);
  /// Puts `receive` in line behind the earlier messages on its tag.
  void match(Operation& receive, const Envelope& envelope);
  /// Starts moving the payload. `eager_payload` is empty if it is in place already.
  void fill(Operation& receive, std::span<const std::byte> eager_payload);
  /// The same from within a post, where no copy may be made: `finish_post` makes it.
  void fill_after_post(Operation& receive, std::unique_ptr<std::byte[]> eager_payload);
  void finish_post();
  /// Gives an offer's message, and its place in line, to `receive`.
  void replace(Operation& offer, Operation& receive);
  void reject(Operation& offer);
  /// For a receive that has just been matched, and has been called back and confirmed already.
  void complete_ahead(Operation& receive);
  /// For a receive that the Matcher no longer has.
  void fail(Operation& receive, const CauseRef& cause);
  /// The same for a cancelled one. It never had a message, so it waits for no earlier receive.
  void fail_out_of_turn(Operation& receive, const CauseRef& cause);
  /// Fails a receive that is with the movers, and tells its sender once they have let go.
  void give_up_pulling(Operation& receive, const CauseRef& cause);
  /// Its buffer holds all that it ever will.
  void handle_filled(Operation& receive);

  /// The only place where a receive succeeds. A replacement first catches up on revocations, and a
  /// process whose `Lease` has run out first hears the job again.
  void settle();
  /// Gives `settle` time for this turn's share of its backlog.
  void take_turn() { turn_->settles_left += backlog_.steps_per_turn(); }
  /// Has `settle` look again at the receives that it has held back.
  void retry_held_back() { turn_->to_settle.splice(turn_->to_settle.end(), turn_->held_back); }
  /// No receive that has yet to succeed does so before that.
  void hold_back_all() { turn_->held_back.splice(turn_->held_back.end(), turn_->to_settle); }
  void recall_shards();
  [[nodiscard]] bool has_receives_to_settle() const { return !turn_->to_settle.empty(); }

  Fetches& fetches() { return fetches_; }

 private:
  struct Turn {
    List<Inflow, &Inflow::awaits_settling> to_settle;
    List<Inflow, &Inflow::awaits_settling> held_back;
    std::uint64_t settles_left = 0;
    Operation* unfilled = nullptr;
  };

  void settle(SourceBucket& bucket);
  void decide(Operation& receive);
  void advance(SourceBucket& bucket);
  void complete(Operation& receive);

  const Context& context_;
  Failures& failures_;
  const Revocations& revocations_;
  StandingReceives& standing_;
  EarlyBudget& budget_;
  Matcher& matcher_;
  Backlog& backlog_;
  Fetches fetches_{context_, budget_, *this};
  PerShard<Turn> turn_{context_.shards};
};

}  // namespace landfall::protocol

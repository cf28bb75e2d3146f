#pragma once

#include <map>
#include <memory>
#include <optional>

#include "membership/arbiter.hpp"
#include "membership/last_copies.hpp"
#include "membership/log.hpp"
#include "membership/mandate.hpp"
#include "membership/messages.hpp"
#include "membership/roll_book.hpp"

namespace landfall::membership {

struct DeskSettings {
  /// A view waits for up to this long for a retired rank's next process.
  Clock::duration replacement_time{};
  // See `KeeperSettings`.
  bool is_launchers = false;
  Rank min_ranks = 0;
  OwnHost is_own = [](const wire::HostAddress&) { return false; };
  MayFinish may_finish{};
  Clock::time_point succeeded_at{};  ///< Until then, a keeper before it may have given leases.
};

/// All that a keeper does with the requests that it gets, without the sockets and the clock.
class Desk {
 public:
  /// `identity` is new for each keeper. Calls throw what the storage throws.
  Desk(std::shared_ptr<Storage> storage, std::uint64_t identity, DeskSettings settings = {});

  Reply answer(Request request, Clock::time_point now);
  /// Its lifeline shows that the process has crashed or closed.
  void note_end(const wire::Member& process, bool is_to_be_retired);
  /// A rank has aborted the job. That is entered once the keeper is sure that it was still a rank.
  void note_abort(const Entry& abort);
  /// Catches up with the log, and makes the entries that are due.
  void decide(Clock::time_point now);

  /// Processes that the keeper should call, since it does not hear them and a decision hangs on it.
  [[nodiscard]] std::vector<wire::Member> doubts(Clock::time_point now) const;
  void note_call(const wire::Member& process, CallResult result, Clock::time_point now);

  /// It rises whenever the ranks have something new to hear.
  [[nodiscard]] std::uint64_t news() const { return log_.length() + turns_of_events_; }
  /// Among the ranks of any job. See `full_following`.
  [[nodiscard]] std::uint64_t following() const;
  /// Whether the only ranks that have called for some time have a log that differs from this one.
  [[nodiscard]] bool is_obsolete() const { return is_obsolete_; }
  /// Whether the ranks have all of its entries, or none is left.
  [[nodiscard]] bool is_settled(const Job& job) const;
  /// As `LastCopies::may_miss_a_part`, for any job.
  [[nodiscard]] bool misses_a_part(Clock::time_point now) const;
  /// Whether it holds a retirement back for that, or did a moment ago.
  [[nodiscard]] bool awaits_copies(Clock::time_point now) const {
    return now < awaits_copies_until_;
  }
  [[nodiscard]] bool may_announce(const Job& job) const;
  [[nodiscard]] std::uint64_t identity() const { return identity_; }
  [[nodiscard]] const Log& log() const { return log_; }

 private:
  /// What the keeper holds for one job.
  struct Seat {
    Mandate mandate;
    Arbiter arbiter;
    RollBook roll_book;
    LastCopies last_copies;
  };

  /// The entries that one rank is bringing.
  struct Delivery {
    std::uint64_t index = 0;
    Clock::time_point due{};
  };

  /// Null unless the log has that job. `origin` counts only for a new seat.
  Seat* seat_for(const wire::Run& run, Mandate::Origin origin = Mandate::Origin::storage);
  /// Null unless the caller's copy is a beginning of this keeper's.
  Seat* seat_for(const wire::Run& run, std::uint64_t length, std::uint64_t digest);
  Reply take(const request::Read& read, Clock::time_point now);
  Reply take(const request::Offer& offer, Clock::time_point now);
  Reply take(request::Report report, Clock::time_point now);
  Reply take(const request::Restore& restore, Clock::time_point now);
  Reply take(const request::Inquire& inquiry, Clock::time_point now);
  Reply take(const request::Ends& ends, Clock::time_point now);
  Reply take(const request::Census& census, Clock::time_point now);
  Reply take(const request::Roll& question, Clock::time_point now);
  /// That is about the line, and so for the switchboard.
  static Reply take(const request::Vigil&, Clock::time_point) { return reply::Receipt{true}; }
  [[nodiscard]] reply::Update update_for(const request::Report& report, const Seat& seat) const;
  void note_stranger(Clock::time_point now);
  [[nodiscard]] bool may_pass(const request::Offer& offer, const Entry& entry) const;
  void take_offer(const Entry& entry, Clock::time_point now);
  bool store(const Entry& entry);
  void sum_up_old_stages();
  void declare_dead(const wire::Member& process, bool is_excused);
  [[nodiscard]] std::optional<Entry> due_abort(const Seat& seat) const;
  /// Runs `step`, and counts any change that it makes to what the ranks are told.
  template <typename Step>
  auto watching(const Mandate& mandate, Step step);

  Log log_;
  std::uint64_t identity_;
  DeskSettings settings_;
  Clock::time_point has_spares_until_{};
  Clock::time_point awaits_copies_until_{};
  std::uint64_t turns_of_events_ = 0;
  /// When the present run of reports that fit no log began, and how long the log was then.
  std::optional<Clock::time_point> strangers_since_;
  std::uint64_t length_at_strangers_ = 0;
  bool is_obsolete_ = false;
  std::size_t stages_seen_ = 0;
  std::map<wire::Run, Seat> seats_;
  std::map<wire::Run, Delivery> deliveries_;
  std::vector<Entry> aborts_;  ///< One from each caller, in the order of their coming.
};

}  // namespace landfall::membership

#pragma once

#include <algorithm>
#include <optional>
#include <random>
#include <set>

#include "launch/takeover/ledger.hpp"

namespace landfall::launch {

/// To an agent, from another or from a command.
struct Question {
  Office office{};          ///< The newest that the caller knows.
  std::uint64_t claim = 0;  ///< The term for which it wants a vote, or 0.
  Position position{};
  bool wants_records = false;
  std::uint64_t candidate = 0;  ///< Its life, if it asks everybody.
  bool ends_the_job = false;    ///< It has won the term of `claim`, and starts no supervisor.

  static auto fields(auto& m) {
    return std::tie(m.office, m.claim, m.position, m.wants_records, m.candidate, m.ends_the_job);
  }
};

struct Answer {
  Office office{};
  std::uint64_t life = 0;
  std::uint64_t term = 0;
  Position position{};
  bool is_orphan = false;
  bool has_voted = false;
  std::vector<Record> records{};
  bool stands_last = false;  ///< Or not at all. Nobody leaves the matter to it.

  static auto fields(auto& m) {
    return std::tie(m.office, m.life, m.term, m.position, m.is_orphan, m.has_voted, m.records,
                    m.stands_last);
  }
};

/// An agent's part in choosing the next supervisor. It makes no calls and reads no clock.
/// tests/model/takeover.pml checks its rules.
///
/// An agent is an *orphan* once it hears no supervisor that half follow. It asks the one that comes
/// just before it, and then a few more, and leaves the matter to any that answers. Otherwise it
/// asks everybody, and only if most are orphans too does it fetch their newest ledger and claim
/// a term. One whose own supervisor has ended *stands last*: it leaves the others time to win.
class Election {
 public:
  struct Call {
    std::uint64_t round = 0;
    Voter to;
    Question question;
  };

  /// `ledger` must outlive this object.
  Election(Ledger& ledger, std::uint64_t life, Clock::time_point now)
      : ledger_(ledger), life_(life), random_(life), orphan_from_(now + time_to_be_orphaned) {}

  /// A supervisor's pulse is missed for so long, and its ranks' calls then still find the next.
  static constexpr std::chrono::seconds time_to_be_orphaned{3};

  /// The highest that it has followed or voted for. It must take nothing from an earlier one.
  [[nodiscard]] std::uint64_t term() const { return term_; }
  [[nodiscard]] const Office& office() const { return office_; }
  [[nodiscard]] bool is_orphan(Clock::time_point now) const { return now >= orphan_from_; }

  void learn_of(const Office& office, Clock::time_point now);
  /// The supervisor of `term` is heard, and half follow it.
  void note_led(Clock::time_point now);
  /// That of `office` has ended.
  void note_gone(Clock::time_point now);
  /// That which this agent has started has ended, or could not start.
  void note_own_end(Clock::time_point now);
  /// A supervisor has been of use, so all stand in their order again.
  void note_served() { own_ends_ = 0; }

  Answer answer(const Question& question, Clock::time_point now);
  /// Unless an answer comes first.
  [[nodiscard]] Clock::time_point next_turn() const {
    return std::max(stands_from(), phase_ends_at_);
  }
  /// The calls to make now. Each is reported to `take`.
  std::vector<Call> take_turn(Clock::time_point now);
  void take(std::uint64_t round, const std::optional<Answer>& answer, Clock::time_point now);
  /// Once for each term that it has won. It then starts a supervisor, and `proclaim`s that.
  bool take_win() { return std::exchange(has_won_, false); }
  std::vector<Call> proclaim(const Office& office, Clock::time_point now);
  /// In place of that, if no supervisor is likely to serve.
  std::vector<Call> end_the_job();
  [[nodiscard]] bool is_over() const { return is_over_; }

 private:
  enum class Phase : std::uint8_t { idle, glancing, asking, polling, fetching, claiming };

  [[nodiscard]] Clock::time_point stands_from() const;
  [[nodiscard]] std::vector<Voter> others() const;
  [[nodiscard]] std::vector<Voter> predecessors(std::size_t most) const;
  [[nodiscard]] std::vector<Call> calls_to(const std::vector<Voter>& voters) const;
  std::vector<Call> begin(Phase phase, const std::vector<Voter>& voters, Clock::time_point now);
  std::vector<Call> claim(Clock::time_point now);
  [[nodiscard]] bool has_most() const;
  std::vector<Call> fetch(Clock::time_point now);
  std::vector<Call> stand_or_defer(Clock::time_point now);
  void await_a_supervisor(Clock::time_point now);
  void rest(Clock::time_point now);

  Ledger& ledger_;
  std::uint64_t life_;
  std::minstd_rand random_;
  std::uint64_t term_ = 0;
  std::uint64_t highest_term_ = 0;  ///< Of which it has heard.
  Office office_;
  Clock::time_point orphan_from_;
  Clock::time_point defers_until_{};
  Clock::time_point awaits_since_{};
  unsigned own_ends_ = 0;
  bool is_over_ = false;
  bool has_won_ = false;

  Phase phase_ = Phase::idle;
  std::uint64_t round_ = 0;
  Clock::time_point phase_ends_at_{};
  std::size_t unanswered_ = 0;
  std::set<std::uint64_t> in_favour_;          ///< By life.
  std::pair<Position, std::uint64_t> newest_;  ///< A ledger, and the life that has it.
  std::set<std::uint64_t> passed_over_;  ///< Since it has last rested, these failed to give theirs.
};

}  // namespace landfall::launch

#include "bootstrap/gather.hpp"

#include <algorithm>
#include <utility>

#include "bootstrap/census.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/text.hpp"
#include "bootstrap/tree.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;
using wire::Purpose;
using wire::Verdict;

constexpr std::size_t probes_each_round = 16;

/// Arrivals travel up the tree and the roster comes down, each in a short call. Every round
/// repeats the report, so any rank may crash and come back, and no connection is held meanwhile.
class Gathering {
 public:
  explicit Gathering(Newcomer& me)
      : me_(me),
        rank_(me.options.rank),
        size_(me.options.size),
        subtree_(tree::subtree_of(rank_, size_)),
        round_(std::clamp<Clock::duration>(me.options.join_timeout / 8, 10ms, 1s)),
        census_(size_),
        seen_above_(size_) {
    census_.add({me.self, me.interfaces.host_key(), static_cast<std::uint8_t>(me.is_settled)});
    me.switchboard.serve(
        me.listener, [this](const wire::Greeting& greeting) { return answer(greeting); },
        [this](Outcome& visit) { handle_visit(visit); });
  }

  Roster run() {
    // A restarted root has no parent to tell it that the job is running, so it asks at once.
    Clock::time_point next_round = rank_ == 0 ? started_at_ : started_at_ + round_;
    while (!roster_) {
      if (rank_ == 0 && census_.is_whole()) {
        me_.directory.mark_started();
        return census_.roster();
      }
      const auto now = Clock::now();
      if (now >= me_.deadline) time_out();
      if (now >= next_report()) report_to_parent();
      if (now >= next_round) {
        look_around();
        next_round = now + round_;
      }
      me_.switchboard.wait(std::min({me_.deadline, next_round, next_report()}));
    }
    return std::move(*roster_);
  }

 private:
  /// What the calls to one rank have shown.
  struct Contact {
    bool is_being_called = false;
    bool was_reached = false;
    bool was_foreign = false;
    std::string problem{};
    Clock::time_point called_at{};
    std::optional<Clock::time_point> hopeless_since{};
  };

  Letter answer(const wire::Greeting& greeting) {
    Letter letter = me_.put_off(greeting);
    if (greeting.purpose == Purpose::join && greeting.report_bytes > 0 &&
        greeting.job_size == size_ && greeting.target_rank == rank_) {
      letter.greeting.verdict = Verdict::accepted;
      if (greeting.sender.rank > rank_) letter.enclose(seen());
    }
    return letter;
  }

  void handle_visit(const Outcome& visit) {
    const Rank sender = visit.letter.greeting.sender.rank;
    if (visit.letter.report.empty()) return;
    if (sender < rank_) return take_roster(visit);
    for (const Arrival& arrival : visit.letter.enclosed<Arrival>()) {
      if (arrival.member.rank != rank_) has_news_ |= census_.add(arrival);
    }
    if (!me_.interfaces.owns(visit.remote.address)) {
      census_.settle(sender, visit.remote.address);
      census_.settle(rank_, visit.local.address);
    }
  }

  void take_roster(const Outcome& outcome) {
    if (roster_) return;
    roster_ = me_.roster_in(outcome.letter);
    if (roster_) me_.settle_by(outcome);
  }

  [[nodiscard]] Clock::time_point next_report() {
    if (rank_ == 0 || contacts_[tree::parent_of(rank_)].is_being_called) {
      return Clock::time_point::max();
    }
    const bool is_urgent = has_news_ && parent_listens_ &&
                           std::ranges::all_of(subtree_, [&](Rank r) { return census_.has(r); });
    return is_urgent ? started_at_ : report_due_;
  }

  void report_to_parent() {
    has_news_ = false;
    call(tree::parent_of(rank_), true);
  }

  /// Finds a job that is running already, and ranks that are there but cannot get through.
  void look_around() {
    if (rank_ == 0 || !parent_listens_) {
      // Going over a missing parent's head lets the error name exactly who is missing.
      for (Rank rank = rank_ == 0 ? 0 : tree::parent_of(rank_); rank != 0;) {
        rank = tree::parent_of(rank);
        call(rank, true);
      }
      for (std::size_t probes = 0, looks = 0; probes < probes_each_round && looks < size_;
           ++looks) {
        next_probe_ = (next_probe_ + 1) % size_;
        if (census_.has(next_probe_)) continue;
        call(next_probe_, false);
        ++probes;
      }
    }
    for (const Rank child : tree::children_of(rank_, size_)) {
      if (!census_.has(child)) call(child, false);
    }
  }

  void call(Rank rank, bool with_census) {
    Contact& contact = contacts_[rank];
    if (std::exchange(contact.is_being_called, true)) return;
    contact.called_at = Clock::now();
    Letter letter = me_.letter(Purpose::join, rank);
    if (with_census) letter.enclose(census_.arrivals());
    me_.call(std::move(letter), [this, rank](Outcome& outcome) { handle_outcome(rank, outcome); });
  }

  void handle_outcome(Rank rank, const Outcome& outcome) {
    if (outcome.is(Verdict::running)) take_roster(outcome);
    if (outcome.is(Verdict::accepted) && outcome.letter.report.size() == size_) {
      seen_above_ = outcome.letter.enclosed<std::uint8_t>();
    }
    if (rank_ != 0 && rank == tree::parent_of(rank_)) {
      const auto now = Clock::now();
      const auto pause = std::clamp<Clock::duration>((now - started_at_) / 8, 2ms, 250ms);
      parent_listens_ = outcome.is(Verdict::accepted);
      report_due_ = now + (parent_listens_ ? round_ : pause);
    }
    judge(rank, outcome);
  }

  /// Gives up early on a rank for which more waiting will not help.
  void judge(Rank rank, const Outcome& outcome) {
    Contact& contact = contacts_[rank];
    contact.is_being_called = false;
    // Of two ranks that disagree, the second still gives the cause after the first has ended.
    if (outcome.result == Result::answered || !contact.was_foreign) {
      contact.problem = outcome.problem;
      contact.was_foreign = outcome.result == Result::foreign;
    }
    contact.was_reached |= outcome.result >= Result::silent;
    const bool should_be_listening = !me_.directory.appointment(rank) && !contact.was_reached;
    const bool is_hopeless = outcome.result == Result::foreign ||
                             (outcome.result == Result::unreachable && should_be_listening);
    if (!is_hopeless || roster_) return contact.hopeless_since.reset();
    const auto since = contact.hopeless_since.value_or(contact.called_at);
    contact.hopeless_since = since;
    if (Clock::now() - since < me_.options.peer_timeout) return;
    give_up("rank {} cannot reach rank {} ({}){}", rank_, rank, outcome.problem,
            should_be_listening ? ". It has ended, or a firewall is in the way, or "
                                  "LANDFALL_INTERFACE names a network that they do not share"
                                : "");
  }

  /// For each rank, whether this one or an ancestor has heard from it.
  [[nodiscard]] std::vector<std::uint8_t> seen() const {
    std::vector<std::uint8_t> seen = seen_above_;
    for (const Arrival& arrival : census_.arrivals()) seen[arrival.member.rank] = 1;
    return seen;
  }

  [[noreturn]] void time_out() {
    const std::vector<std::uint8_t> is_seen = seen();
    std::vector<Rank> missing;
    for (Rank rank = 0; rank < size_; ++rank) {
      const auto contact = contacts_.find(rank);
      const bool has_answered = contact != contacts_.end() && contact->second.was_reached &&
                                contact->second.problem.empty();
      if (is_seen[rank] == 0 && !has_answered) missing.push_back(rank);
    }
    const std::string start =
        fmt::format("rank {} of {} waited {:g} s to join", rank_, size_,
                    std::chrono::duration<double>(me_.options.join_timeout).count());
    if (missing.empty()) give_up("{}: every rank came, but one has stopped or ended since", start);
    const auto explained = std::ranges::find_if(
        missing, [this](Rank rank) { return !contacts_[rank].problem.empty(); });
    if (explained == missing.end()) give_up("{}; missing: {}", start, name_ranks(missing));
    give_up("{}; missing: {} (rank {}: {})", start, name_ranks(missing), *explained,
            contacts_[*explained].problem);
  }

  Newcomer& me_;
  const Rank rank_;
  const Rank size_;
  const std::vector<Rank> subtree_;
  const Clock::duration round_;
  const Clock::time_point started_at_ = Clock::now();

  Census census_;
  std::vector<std::uint8_t> seen_above_;
  std::map<Rank, Contact> contacts_;
  std::optional<Roster> roster_;
  Clock::time_point report_due_{};
  bool has_news_ = false;
  bool parent_listens_ = false;
  Rank next_probe_ = rank_;
};

}  // namespace

Roster gather(Newcomer& me) {
  Roster roster = Gathering(me).run();
  me.switchboard.abandon_calls();
  me.put_off_everyone();
  return roster;
}

void hand_down(Newcomer& me, const Roster& roster) {
  for (const Rank child : tree::children_of(me.self.rank, me.options.size)) {
    Letter letter = me.letter(Purpose::join, child);
    letter.enclose(roster);
    me.switchboard.call({roster[child].endpoint}, std::move(letter), call_timeout, [](Outcome&) {});
  }
  me.switchboard.finish_calls();
}

}  // namespace landfall::bootstrap

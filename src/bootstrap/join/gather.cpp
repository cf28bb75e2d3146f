#include "bootstrap/join/gather.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "bootstrap/join/attendance.hpp"
#include "bootstrap/join/go_betweens.hpp"
#include "bootstrap/join/member_table.hpp"
#include "bootstrap/join/program_check.hpp"
#include "bootstrap/rpc/put_through.hpp"
#include "bootstrap/secret.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;
using wire::Purpose;
using wire::Verdict;

constexpr std::size_t probes_each_round = 16;
constexpr Rank readers_each_round = 32;
constexpr Rank reporters_each_round = 256;
/// It outlasts a hiccup. A child that misses the roster can ask only while some rank still runs.
constexpr auto roster_offer = 5500ms;

/// In `is_retry` of a report: the callee is to pass it on to the sender's parent.
constexpr std::uint8_t pass_it_on = 1;

/// Never all zeros.
wire::Run make_run() {
  auto run = random_value<wire::Run>();
  run.front() |= 1;
  return run;
}

/// Arrivals travel up the tree and the roster comes down, each in a short call. Every round
/// repeats the report, so any rank may crash and come back, and no connection is held meanwhile.
class Gathering {
 public:
  explicit Gathering(Joiner& joiner)
      : joiner_(joiner),
        rank_(joiner.options.rank),
        size_(joiner.options.size),
        round_(std::clamp<Clock::duration>(joiner.options.join_timeout / 8, 10ms, 1s)),
        members_(size_),
        attendance_(joiner) {
    members_.add({.member = joiner.self,
                  .host_key = host_key_,
                  .is_verified = static_cast<std::uint8_t>(joiner.is_verified)});
    attendance_.note(rank_, Attendance::came);
    joiner.rpc.serve(
        joiner.listeners, [this](const wire::Greeting& greeting) { return answer(greeting); },
        [this](Outcome& request) { handle_request(request); });
  }

  Roster run() {
    // A restarted root has no parent to tell it that the job is running, so it asks at once.
    Clock::time_point next_round = rank_ == 0 ? started_at_ : started_at_ + round_;
    // Children that came first have backed off by now.
    Clock::time_point wake_children_at = started_at_ + 20ms;
    while (!roster_) {
      if (programs_.has_failed()) programs_.refuse();
      if (is_root() && members_.is_whole()) return found();
      const auto now = Clock::now();
      if (now >= joiner_.deadline()) stop_waiting();
      if (now >= next_report()) report_to_parent();
      if (now >= wake_children_at) {
        call_missing_children();
        wake_children_at = Clock::time_point::max();
      }
      if (now >= next_round) {
        probe();
        if (roster_) break;
        next_round = Clock::now() + round_;
      }
      joiner_.rpc.wait(std::min({joiner_.deadline(), next_round, wake_children_at, next_report()}));
    }
    return std::move(*roster_);
  }

 private:
  struct Report {
    std::vector<Arrival> arrivals;
    bool is_from_ward = false;
  };

  /// The log has the roster before any rank does, so a replacement never has to search for it.
  Roster found() {
    Roster roster = members_.roster(make_run());
    if (joiner_.registry == nullptr) return roster;
    return joiner_.registry->found(joiner_, std::move(roster));
  }

  /// A root whose link to the keeper is dead has no running rank to ask.
  std::optional<wire::Endpoint> keeper_for(const wire::Greeting& greeting) {
    if (!wire::asks_for_keeper(greeting) || joiner_.registry == nullptr) return std::nullopt;
    return joiner_.registry->keeper(joiner_);
  }

  Letter answer(const wire::Greeting& greeting) {
    Letter message = joiner_.answer_joining(greeting);
    was_fenced_ = was_fenced_ || greeting.purpose == Purpose::fence;
    if (keeper_for(greeting)) message.greeting.verdict = Verdict::accepted;
    if (greeting.purpose != Purpose::join || greeting.job_size != size_ ||
        greeting.target_rank != rank_ || greeting.sender.rank >= size_) {
      return message;
    }
    attendance_.note_caller(greeting.sender.rank);
    if (is_parent(greeting.sender.rank) && !parent_listens_) report_due_ = {};
    if (greeting.report_bytes > 0) message.greeting.verdict = Verdict::accepted;
    message.greeting.session = count_arrived(tree_.subtree_of(greeting.sender.rank));
    message.enclose(attendance_.signs());
    programs_.add_claims(message);
    return message;
  }

  void handle_request(Outcome& request) {
    Letter& message = request.message;
    if (const auto keeper = keeper_for(message.greeting))
      return put_through(*request.socket, *keeper);
    if (message.report.empty()) return;
    if (message.greeting.sender.run != wire::Run{}) return take_roster(request);
    if (!programs_.take_claims(message)) return;
    const std::vector<Arrival> arrivals = message.enclosed<Arrival>();
    const auto sender =
        std::ranges::find(arrivals, message.greeting.sender.rank,
                          [](const Arrival& arrival) { return arrival.member.rank; });
    if (sender == arrivals.end()) return;
    for (const Arrival& arrival : arrivals) {
      if (arrival.member.rank >= size_) continue;
      attendance_.note(arrival.member.rank, Attendance::came);
      if (arrival.member.is_vacancy()) attendance_.note(arrival.member.rank, Attendance::left_out);
    }
    const Rank rank = sender->member.rank;
    const bool is_ward = message.greeting.is_retry == pass_it_on;
    const Address& from = request.remote.address;
    if (from == request.local.address || joiner_.interfaces.owns(from)) {
      // Its key differs from this process's if their host's addresses changed between their starts.
      Report report{arrivals, is_ward};
      for (Arrival& arrival : report.arrivals) {
        if (arrival.host_key == sender->host_key) arrival.host_key = host_key_;
      }
      return admit(rank, report);
    }
    // The network that it shares with a ward may not be one that its parent is in.
    if (!is_ward) members_.verify_address(rank_, dialled_address(message.greeting));
    call_back(*sender, from, {arrivals, is_ward});
  }

  void admit(Rank reporter, const Report& report) {
    for (const Arrival& arrival : report.arrivals) {
      const Rank rank = arrival.member.rank;
      if (rank != reporter && tree_.is_parent_of(rank_, rank) && !members_.has(rank)) {
        joiner_.unreached_children.insert(rank);
        // The go-between may be below that child, and could then get the roster from nobody else.
        if (reporter > rank) joiner_.wards.insert(reporter);
      }
      add(arrival);
    }
    joiner_.unreached_children.erase(reporter);
    if (!report.is_from_ward || reporter == tree_.root()) return;
    joiner_.wards.insert(reporter);
    if (const Rank parent = tree_.parent_of(reporter); parent != rank_) call(parent, true);
  }

  [[nodiscard]] std::uint64_t count_arrived(const std::vector<Rank>& ranks) const {
    return std::ranges::count_if(ranks, [this](Rank rank) { return members_.has(rank); });
  }

  void add(const Arrival& arrival) {
    if (arrival.member.rank != rank_) has_news_ |= members_.add(arrival);
  }

  /// A rank on another host counts only once it has taken a call at the address that it will
  /// advertise. Otherwise the job would start, and lose it at the first message that needs one.
  void call_back(Arrival sender, const Address& from, Report report) {
    const Rank rank = sender.member.rank;
    if (sender.is_verified == 0) sender.member.endpoint.address = from;
    sender.is_verified = 1;
    const auto admit_held = [=, this] {
      add(sender);
      admit(rank, held_reports_.extract(rank).mapped());
    };
    const bool is_being_called = held_reports_.contains(rank);
    held_reports_[rank] = std::move(report);
    if (is_being_called) return;
    if (reached_lives_.contains(sender.member.life)) return admit_held();
    joiner_.rpc.call({sender.member.endpoint}, joiner_.make_message(Purpose::join, rank),
                     call_timeout, [=, this](const Outcome& outcome) {
                       attendance_.note_call_back(rank, outcome);
                       if (outcome.result != Result::answered)
                         return void(held_reports_.erase(rank));
                       reached_lives_.insert(outcome.message.greeting.sender.life);
                       admit_held();
                     });
  }

  void take_roster(const Outcome& outcome) {
    if (!roster_) roster_ = joiner_.roster_in(outcome.message);
  }

  [[nodiscard]] bool is_root() const { return rank_ == tree_.root(); }
  [[nodiscard]] bool is_parent(Rank rank) const { return tree_.is_parent_of(rank, rank_); }

  [[nodiscard]] Clock::time_point next_report() const {
    if (is_root() || being_called_.contains(tree_.parent_of(rank_))) {
      return Clock::time_point::max();
    }
    const bool is_urgent = has_news_ && parent_listens_ &&
                           std::ranges::all_of(subtree_, [&](Rank r) { return members_.has(r); });
    return is_urgent ? started_at_ : report_due_;
  }

  void report_to_parent() {
    has_news_ = false;
    reported_at_ = Clock::now();
    reported_ = count_arrived(subtree_);
    call(tree_.parent_of(rank_), true);
  }

  /// A go-between passes the report on to the parent, and the roster back.
  void go_round_a_bad_link() {
    const auto now = Clock::now();
    const bool is_unanswered = !parent_listens_ && being_called_.contains(tree_.parent_of(rank_)) &&
                               now - reported_at_ > round_ / 2;
    const bool is_cut_off = may_have_dead_link_ || is_unanswered;
    // The link loses large packets, or the parent's calls back. Ranks of this host would not call
    // back, and so would let in a process that nobody else can reach.
    const bool is_unheard = unheard_since_ < now - round_;
    if (!is_cut_off && !is_unheard) return;
    for (const Rank rank : go_betweens_.next(is_cut_off)) call(rank, true, pass_it_on);
  }

  [[nodiscard]] bool may_be_bad_link(Rank rank, const Outcome& outcome) const {
    if (outcome.result == Result::answered || outcome.result == Result::unlisted) return false;
    // A listed port refuses calls until its rank has started.
    if (outcome.result == Result::refused)
      return !joiner_.directory.assignment(rank) || attendance_.has_come(rank);
    return !outcome.is_other_rank &&
           outcome.problem.find(wire::in_another_stage) == std::string::npos;
  }

  void call_missing_children() {
    for (const Rank child : tree_.children_of(rank_)) {
      if (!members_.has(child)) call(child, false);
    }
  }

  /// The stage starts without them, and their places in its roster are vacant.
  void note_the_absent() {
    if (tree_.absent().empty()) return;
    subtree_ = tree_.subtree_of(rank_);
    for (const Rank rank : tree_.absent()) {
      attendance_.note(rank, Attendance::came);
      attendance_.note(rank, Attendance::left_out);
      add({.member = {.rank = rank}});
    }
  }

  /// The script of a retired rank may have outlived its program, so it has had the whole time too.
  void stop_waiting() {
    std::vector<Rank> overdue;
    for (Rank rank = 0; rank < size_; ++rank) {
      const bool is_missing = !attendance_.has_come(rank) || attendance_.is_left_out(rank);
      if (is_missing && !tree_.absent().contains(rank)) overdue.push_back(rank);
    }
    if (joiner_.registry == nullptr || overdue.empty()) attendance_.time_out();
    joiner_.registry->leave_out_the_retired(joiner_, overdue);
    if (!std::ranges::includes(tree_.absent(), overdue)) attendance_.time_out();
    note_the_absent();
    joiner_.began_at = Clock::now();
  }

  /// Those that wait only for the roster take turns, or each would fetch it from the keeper too.
  [[nodiscard]] bool may_need_the_log() const {
    return !parent_listens_ || count_arrived(subtree_) < subtree_.size() ||
           has_its_turn(readers_each_round);
  }

  /// For calls that the whole job would otherwise make to one host in each round.
  [[nodiscard]] bool has_its_turn(Rank callers) const {
    return (rank_ + rounds_) % std::max<Rank>(size_ / callers, 1) == 0;
  }

  /// Detects a job that is running already, and ranks that have started but cannot reach this one.
  void probe() {
    ++rounds_;
    // The ranks that had the roster may all have died before they could pass it on.
    if (joiner_.registry != nullptr && (was_fenced_ || joiner_.options.restarted)) {
      roster_ = joiner_.registry->founders(joiner_, /*must_know=*/false);
    } else if (joiner_.registry != nullptr && joiner_.options.recovers) {
      // Only to learn what has become of the ranks in earlier stages.
      if (may_need_the_log()) joiner_.registry->founders(joiner_, /*must_know=*/false);
    } else if (joiner_.registry != nullptr && rounds_ == 4) {
      // The log may be long, so a stage that starts promptly does not read it.
      joiner_.registry->leave_out_the_retired(joiner_, {});
    }
    if (roster_) return;
    note_the_absent();
    if (!is_root() && !parent_listens_ && has_its_turn(reporters_each_round)) {
      // Reporting to the ancestors of a missing parent lets the error name exactly who is missing.
      for (Rank rank = tree_.parent_of(rank_); rank != tree_.root();) {
        rank = tree_.parent_of(rank);
        call(rank, true);
      }
    }
    if (!is_root()) go_round_a_bad_link();
    call_missing_children();
    // Those who have come share the work, so that a late host causes no storm.
    const std::size_t share = parent_listens_ ? 0 : probes_each_round / attendance_.count();
    std::size_t probes = is_root() ? probes_each_round : std::max<std::size_t>(share, 1);
    for (Rank looks = 0; probes > 0 && looks < size_; ++looks) {
      next_absent_ = (next_absent_ + 1) % size_;
      if (attendance_.has_come(next_absent_)) continue;
      call(next_absent_, false);
      --probes;
    }
    // One that has come may have found the running job since.
    if (rounds_ % 4 != 0) return;
    next_any_ = (next_any_ + 1) % size_;
    if (next_any_ != rank_ && !tree_.absent().contains(next_any_)) call(next_any_, false);
  }

  void call(Rank rank, bool with_members, std::uint8_t request = 0) {
    if (!being_called_.insert(rank).second) return;
    Letter message = joiner_.make_message(Purpose::join, rank);
    message.greeting.is_retry = request;
    if (with_members || is_parent(rank)) {
      message.enclose(members_.arrivals());
      programs_.add_claims(message);
    }
    joiner_.call(std::move(message),
                 [this, rank](Outcome& outcome) { handle_outcome(rank, outcome); });
  }

  void handle_outcome(Rank rank, Outcome& outcome) {
    being_called_.erase(rank);
    if (outcome.is(Verdict::running)) take_roster(outcome);
    if (outcome.is(Verdict::accepted) || outcome.is(Verdict::joining))
      programs_.take_claims(outcome.message);
    if (is_parent(rank)) {
      const auto now = Clock::now();
      const auto pause = std::clamp<Clock::duration>(now - started_at_, 2ms, round_);
      parent_listens_ = outcome.is(Verdict::accepted);
      may_have_dead_link_ = may_be_bad_link(rank, outcome);
      // The answer comes before the report goes, so it tells of the one before.
      const bool was_heard =
          outcome.message.greeting.session >= std::exchange(reported_before_, reported_);
      if (was_heard || !parent_listens_)
        unheard_since_ = Clock::time_point::max();
      else
        unheard_since_ = std::min(unheard_since_, now);
      report_due_ = now + (parent_listens_ ? round_ : pause);
    }
    if (!roster_) attendance_.note_outcome(rank, outcome);
  }

  Joiner& joiner_;
  const Rank rank_;
  const Rank size_;
  const Tree& tree_ = joiner_.tree;
  std::vector<Rank> subtree_ = tree_.subtree_of(rank_);
  const Clock::duration round_;
  const Clock::time_point started_at_ = Clock::now();
  const std::uint64_t host_key_ = joiner_.interfaces.host_key();

  MemberTable members_;
  Attendance attendance_;
  ProgramCheck programs_{joiner_};
  GoBetweens go_betweens_{joiner_};
  std::set<Rank> being_called_;
  std::map<Rank, Report> held_reports_;  // Until their senders have been called back.
  std::set<std::uint64_t> reached_lives_;
  std::optional<Roster> roster_;
  Clock::time_point report_due_{};
  Clock::time_point reported_at_{};
  // How many of its subtree were in this rank's last two reports to its parent.
  std::uint64_t reported_ = 0;
  std::uint64_t reported_before_ = 0;
  // Since when the parent has answered without having had the report before.
  Clock::time_point unheard_since_ = Clock::time_point::max();
  bool has_news_ = false;
  bool was_fenced_ = false;  // A replacement has called, so the job has been founded.
  bool parent_listens_ = false;
  bool may_have_dead_link_ = false;  // To the parent.
  unsigned rounds_ = 0;
  Rank next_absent_ = rank_;
  Rank next_any_ = rank_;
};

}  // namespace

Roster gather(Joiner& joiner) {
  Roster roster = Gathering(joiner).run();
  joiner.rpc.abandon_calls();
  joiner.serve_as_joining();
  return roster;
}

void send_roster_to_children(Joiner& joiner, const Roster& roster) {
  const auto until = Clock::now() + roster_offer;
  Tree tree(joiner.options.size);
  for (const wire::Member& place : roster) {
    if (place.is_vacancy()) tree.leave_out(place.rank);
  }
  std::vector<Rank> children = tree.children_of(joiner.self.rank);
  std::ranges::copy_if(joiner.wards, std::back_inserter(children),
                       [&](Rank ward) { return !tree.is_parent_of(joiner.self.rank, ward); });
  while (!children.empty() && Clock::now() < until) {
    for (const Rank child : std::exchange(children, {})) {
      Letter message = joiner.make_message(Purpose::join, child);
      message.enclose(roster);
      // A new call each second or so, since TCP's own retries grow too rare for a cut.
      const auto timeout = std::min<Clock::duration>(until - Clock::now(), call_timeout / 2);
      joiner.rpc.call_member(
          roster[child], std::move(message), timeout, [&, child](const Outcome& outcome) {
            if (joiner.unreached_children.contains(child)) return;
            if (outcome.result == Result::silent ||
                (outcome.result == Result::unreachable && outcome.refusals.empty()))
              children.push_back(child);
          });
    }
    joiner.rpc.finish_calls();
    if (!children.empty()) joiner.rpc.wait_for(20ms);
  }
}

}  // namespace landfall::bootstrap

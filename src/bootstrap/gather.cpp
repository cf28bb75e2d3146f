#include "bootstrap/gather.hpp"

#include <algorithm>
#include <utility>

#include "bootstrap/failure.hpp"
#include "bootstrap/member_table.hpp"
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
  explicit Gathering(Joiner& joiner)
      : joiner_(joiner),
        rank_(joiner.options.rank),
        size_(joiner.options.size),
        subtree_(tree::subtree_of(rank_, size_)),
        round_(std::clamp<Clock::duration>(joiner.options.join_timeout / 8, 10ms, 1s)),
        members_(size_),
        seen_by_ancestors_(size_) {
    members_.add(
        {joiner.self, joiner.interfaces.host_key(), static_cast<std::uint8_t>(joiner.is_verified)});
    joiner.rpc.serve(
        joiner.listener, [this](const wire::Greeting& greeting) { return answer(greeting); },
        [this](Outcome& request) { handle_request(request); });
  }

  Roster run() {
    // A restarted root has no parent to tell it that the job is running, so it asks at once.
    Clock::time_point next_round = rank_ == 0 ? started_at_ : started_at_ + round_;
    while (!roster_) {
      if (rank_ == 0 && members_.is_whole()) {
        joiner_.directory.mark_started();
        return members_.roster();
      }
      const auto now = Clock::now();
      if (now >= joiner_.deadline) time_out();
      if (now >= next_report()) report_to_parent();
      if (now >= next_round) {
        probe_missing_ranks();
        next_round = now + round_;
      }
      joiner_.rpc.wait(std::min({joiner_.deadline, next_round, next_report()}));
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
    std::optional<Clock::time_point> failing_since{};
  };

  Letter answer(const wire::Greeting& greeting) {
    Letter message = joiner_.answer_joining(greeting);
    if (greeting.purpose == Purpose::join && greeting.report_bytes > 0 &&
        greeting.job_size == size_ && greeting.target_rank == rank_) {
      message.greeting.verdict = Verdict::accepted;
      if (greeting.sender.rank > rank_) message.enclose(seen());
    }
    return message;
  }

  void handle_request(const Outcome& request) {
    const Rank sender = request.message.greeting.sender.rank;
    if (request.message.report.empty()) return;
    if (sender < rank_) return take_roster(request);
    for (const Arrival& arrival : request.message.enclosed<Arrival>()) {
      if (arrival.member.rank != rank_) has_news_ |= members_.add(arrival);
    }
    if (!joiner_.interfaces.owns(request.remote.address)) {
      members_.verify_address(sender, request.remote.address);
      members_.verify_address(rank_, request.local.address);
    }
  }

  void take_roster(const Outcome& outcome) {
    if (roster_) return;
    roster_ = joiner_.roster_in(outcome.message);
    if (roster_) joiner_.learn_own_address(outcome);
  }

  [[nodiscard]] Clock::time_point next_report() {
    if (rank_ == 0 || contacts_[tree::parent_of(rank_)].is_being_called) {
      return Clock::time_point::max();
    }
    const bool is_urgent = has_news_ && parent_listens_ &&
                           std::ranges::all_of(subtree_, [&](Rank r) { return members_.has(r); });
    return is_urgent ? started_at_ : report_due_;
  }

  void report_to_parent() {
    has_news_ = false;
    call(tree::parent_of(rank_), true);
  }

  /// Detects a job that is running already, and ranks that have started but cannot reach this one.
  void probe_missing_ranks() {
    if (rank_ == 0 || !parent_listens_) {
      // Reporting to the ancestors of a missing parent lets the error name exactly who is missing.
      for (Rank rank = rank_ == 0 ? 0 : tree::parent_of(rank_); rank != 0;) {
        rank = tree::parent_of(rank);
        call(rank, true);
      }
      for (std::size_t probes = 0, looks = 0; probes < probes_each_round && looks < size_;
           ++looks) {
        next_probe_ = (next_probe_ + 1) % size_;
        if (members_.has(next_probe_)) continue;
        call(next_probe_, false);
        ++probes;
      }
    }
    for (const Rank child : tree::children_of(rank_, size_)) {
      if (!members_.has(child)) call(child, false);
    }
  }

  void call(Rank rank, bool with_members) {
    Contact& contact = contacts_[rank];
    if (std::exchange(contact.is_being_called, true)) return;
    contact.called_at = Clock::now();
    Letter message = joiner_.make_message(Purpose::join, rank);
    if (with_members) message.enclose(members_.arrivals());
    joiner_.call(std::move(message),
                 [this, rank](Outcome& outcome) { handle_outcome(rank, outcome); });
  }

  void handle_outcome(Rank rank, const Outcome& outcome) {
    if (outcome.is(Verdict::running)) take_roster(outcome);
    if (outcome.is(Verdict::accepted) && outcome.message.report.size() == size_) {
      seen_by_ancestors_ = outcome.message.enclosed<std::uint8_t>();
    }
    if (rank_ != 0 && rank == tree::parent_of(rank_)) {
      const auto now = Clock::now();
      const auto pause = std::clamp<Clock::duration>((now - started_at_) / 8, 2ms, 250ms);
      parent_listens_ = outcome.is(Verdict::accepted);
      report_due_ = now + (parent_listens_ ? round_ : pause);
    }
    update_contact(rank, outcome);
  }

  /// Records the outcome, and fails the join early if more waiting cannot help.
  void update_contact(Rank rank, const Outcome& outcome) {
    Contact& contact = contacts_[rank];
    contact.is_being_called = false;
    // Keep a report of a mismatched job. Once that rank exits, later calls show only a refusal.
    if (outcome.result == Result::answered || !contact.was_foreign) {
      contact.problem = outcome.problem;
      contact.was_foreign = outcome.result == Result::foreign;
    }
    contact.was_reached |= outcome.result >= Result::silent;
    const bool should_be_listening = !joiner_.directory.assignment(rank) && !contact.was_reached;
    const bool is_lasting_failure = outcome.result == Result::foreign ||
                                    (outcome.result == Result::unreachable && should_be_listening);
    if (!is_lasting_failure || roster_) return contact.failing_since.reset();
    const auto since = contact.failing_since.value_or(contact.called_at);
    contact.failing_since = since;
    if (Clock::now() - since < joiner_.options.peer_timeout) return;
    give_up("rank {} cannot reach rank {} ({}){}", rank_, rank, outcome.problem,
            should_be_listening ? ". It has ended, or a firewall is in the way, or "
                                  "LANDFALL_INTERFACE names a network that they do not share"
                                : "");
  }

  /// For each rank, whether this one or an ancestor has heard from it.
  [[nodiscard]] std::vector<std::uint8_t> seen() const {
    std::vector<std::uint8_t> seen = seen_by_ancestors_;
    for (const Arrival& arrival : members_.arrivals()) seen[arrival.member.rank] = 1;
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
                    std::chrono::duration<double>(joiner_.options.join_timeout).count());
    if (missing.empty()) give_up("{}: every rank came, but one has stopped or ended since", start);
    const auto explained = std::ranges::find_if(
        missing, [this](Rank rank) { return !contacts_[rank].problem.empty(); });
    if (explained == missing.end()) give_up("{}; missing: {}", start, name_ranks(missing));
    give_up("{}; missing: {} (rank {}: {})", start, name_ranks(missing), *explained,
            contacts_[*explained].problem);
  }

  Joiner& joiner_;
  const Rank rank_;
  const Rank size_;
  const std::vector<Rank> subtree_;
  const Clock::duration round_;
  const Clock::time_point started_at_ = Clock::now();

  MemberTable members_;
  std::vector<std::uint8_t> seen_by_ancestors_;
  std::map<Rank, Contact> contacts_;
  std::optional<Roster> roster_;
  Clock::time_point report_due_{};
  bool has_news_ = false;
  bool parent_listens_ = false;
  Rank next_probe_ = rank_;
};

}  // namespace

Roster gather(Joiner& joiner) {
  Roster roster = Gathering(joiner).run();
  joiner.rpc.abandon_calls();
  joiner.serve_as_joining();
  return roster;
}

void send_roster_to_children(Joiner& joiner, const Roster& roster) {
  for (const Rank child : tree::children_of(joiner.self.rank, joiner.options.size)) {
    Letter message = joiner.make_message(Purpose::join, child);
    message.enclose(roster);
    joiner.rpc.call({roster[child].endpoint}, std::move(message), call_timeout, [](Outcome&) {});
  }
  joiner.rpc.finish_calls();
}

}  // namespace landfall::bootstrap

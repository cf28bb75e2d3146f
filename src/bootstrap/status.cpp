#include "landfall/status.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "bootstrap/ask_ranks.hpp"
#include "bootstrap/directory/directory.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"

namespace landfall {
namespace bootstrap {
namespace {

using wire::Purpose;
using wire::Verdict;

/// The roster of one rank may be that of a replaced process which has yet to learn of it.
constexpr unsigned rosters_wanted = 3;
constexpr std::chrono::milliseconds time_for_the_retired{250};

class StatusQuery {
 public:
  StatusQuery(const Options& job, std::chrono::milliseconds timeout, Questions questions)
      : questions_(std::move(questions)),
        directory_(open_directory(job, Role::observer)),
        rpc_(directory_->secret()),
        timeout_(timeout),
        may_be_job_of_one_(job.size == 1),
        ranks_(directory_->size()),
        tried_(directory_->size()),
        is_host_up_(directory_->size()),
        generations_(directory_->size()),
        vacancies_(directory_->size()) {}

  std::vector<RankStatus> run() {
    // Every look-up comes first, so that a slow one is not charged to a call's timeout.
    for (Rank rank = 0; rank < ranks_.size(); ++rank) {
      Listing listing = directory_->await_listing(rank);
      ranks_[rank].problem = std::move(listing.problem);
      tried_[rank] = interfaces_.foreign_first(std::move(listing.endpoints));
      if (!tried_[rank].empty()) ask(rank, tried_[rank]);
    }
    await_answers();
    try_other_networks();
    if (rosters_asked_ == 0) look_for_displaced_ranks();
    if (may_be_job_of_one_ && is_rank_0_foreign_) ask_as_job_of_one();
    for (Rank rank = 0; rank < ranks_.size(); ++rank) {
      RankStatus& status = ranks_[rank];
      status.is_retired = is_retired(rank);
      if (status.is_retired && status.problem.empty()) status.problem = "it is retired";
    }
    note_other_stages();
    return std::move(ranks_);
  }

 private:
  /// Ranks that join a stage in which none runs are its founders, and wait for all the others.
  void note_other_stages() {
    const auto has_begun = [this](std::uint64_t stage) { return running_stages_.contains(stage); };
    if (std::ranges::all_of(joining_stages_, has_begun)) return;
    for (RankStatus& status : ranks_) {
      if (status.state == RankStatus::State::running) status.problem = "it is in another stage";
    }
  }

  [[nodiscard]] bool is_retired(Rank rank) const {
    return ranks_[rank].state == RankStatus::State::silent &&
           vacancies_[rank] == generations_[rank];
  }

  /// A retired rank's host may be gone for the rest of the job. A replacement there answers soon.
  void await_answers() {
    const auto is_awaited = [this] {
      for (Rank rank = 0; rank < ranks_.size(); ++rank) {
        if (ranks_[rank].state == RankStatus::State::silent && !is_retired(rank)) return true;
      }
      return false;
    };
    const auto wait_until = [this](Clock::time_point end) {
      while (rpc_.has_calls() && Clock::now() < end) rpc_.wait(end);
    };
    do {
      wait_until(Clock::now() + time_for_the_retired);
    } while (rpc_.has_calls() && (rosters_pending_ > 0 || is_awaited()));
    rpc_.abandon_calls();
  }

  /// A rank whose first network has failed goes on over another. This follows the first calls,
  /// since a rank that is asked twice gives its trace only once.
  void try_other_networks() {
    for (const auto& [rank, member] : roster_) {
      if (ranks_[rank].state != RankStatus::State::silent || is_host_up_[rank] || is_retired(rank))
        continue;
      const Endpoints others = wire::other_endpoints(member, std::nullopt);
      if (!others.empty()) ask_again(rank, others, timeout_ / 2);
    }
    rpc_.finish_calls();
  }

  /// No running rank is at its listed port to say where the others are.
  void look_for_displaced_ranks() {
    for (Rank rank = 0; rank < ranks_.size(); ++rank) {
      if (!is_host_up_[rank]) continue;
      const Endpoints spare = interfaces_.foreign_first(directory_->look_up(rank).if_displaced);
      if (!spare.empty()) ask_again(rank, spare, timeout_);
    }
    rpc_.finish_calls();
  }

  /// A size of 1 is also the default, which stands for all of a hosts file's slots.
  void ask_as_job_of_one() {
    std::vector<RankStatus> all = std::exchange(ranks_, std::vector<RankStatus>(1));
    ask(0, tried_[0]);
    rpc_.finish_calls();
    if (ranks_[0].state == RankStatus::State::silent) ranks_ = std::move(all);
  }

  [[nodiscard]] Letter make_message(Purpose purpose, Rank target) const {
    return {{.session = static_cast<std::uint64_t>(questions_(target)),
             .target_rank = target,
             .job_size = static_cast<Rank>(ranks_.size()),
             .purpose = purpose}};
  }

  void ask(Rank rank, const Endpoints& endpoints) {
    rpc_.call(endpoints, make_message(Purpose::status, rank), timeout_,
              [this, rank](Outcome& outcome) { take(rank, outcome); });
  }

  /// If this fails too, the first call's problem is the one to report.
  void ask_again(Rank rank, const Endpoints& endpoints, std::chrono::milliseconds timeout) {
    rpc_.call(endpoints, make_message(Purpose::status, rank), timeout,
              [this, rank](Outcome& outcome) {
                if (outcome.is(Verdict::accepted)) take(rank, outcome);
              });
  }

  void take(Rank rank, Outcome& outcome) {
    using State = RankStatus::State;
    RankStatus& status = ranks_[rank];
    const std::uint32_t generation = outcome.message.greeting.sender.generation;
    if (outcome.is(Verdict::accepted)) note_generation(rank, generation);
    if (status.state != State::silent) return;
    if (outcome.result != Result::answered) {
      status.problem = std::move(outcome.problem);
      is_host_up_[rank] = !outcome.refusals.empty() || outcome.result == Result::silent;
      is_rank_0_foreign_ |= rank == 0 && outcome.result == Result::foreign;
    } else if (outcome.is(Verdict::accepted) && generation < generations_[rank]) {
      if (status.problem.empty()) status.problem = was_replaced(to_string(outcome.remote));
    } else if (outcome.is(Verdict::accepted)) {
      status = {State::running, to_string(outcome.remote), std::move(outcome.message.report)};
      running_stages_.insert(outcome.message.greeting.stage);
      if (rosters_asked_++ < rosters_wanted) follow_roster(rank, outcome.remote);
    } else if (outcome.is(Verdict::joining) || outcome.is(Verdict::left)) {
      status = {outcome.is(Verdict::left) ? State::closing : State::joining,
                to_string(outcome.remote)};
      if (outcome.is(Verdict::joining)) joining_stages_.insert(outcome.message.greeting.stage);
    } else {
      status.problem = to_string(outcome.remote) + ": it declined to answer";
    }
  }

  static std::string was_replaced(const std::string& address) {
    return address + ": the process there has been replaced";
  }

  /// Drops the report of an older process, which may linger at the rank's listed address.
  void note_generation(Rank rank, std::uint32_t generation) {
    if (generation <= generations_[rank]) return;
    generations_[rank] = generation;
    RankStatus& status = ranks_[rank];
    if (status.state == RankStatus::State::running) {
      status = {.problem = was_replaced(status.address)};
    }
  }

  /// A replacement may not be at the hosts file's address. A running rank's roster has the new one.
  void follow_roster(Rank rank, const wire::Endpoint& endpoint) {
    ++rosters_pending_;
    rpc_.call({endpoint}, make_message(Purpose::roster, rank), timeout_, [this](Outcome& outcome) {
      --rosters_pending_;
      for (const wire::Member& member : outcome.message.enclosed<wire::Member>()) {
        if (member.rank >= ranks_.size()) continue;
        if (member.generation < generations_[member.rank]) continue;
        note_generation(member.rank, member.generation);
        roster_[member.rank] = member;
        if (member.is_vacancy()) vacancies_[member.rank] = member.generation;
        if (ranks_[member.rank].state == RankStatus::State::silent &&
            std::ranges::count(tried_[member.rank], member.endpoint) == 0) {
          tried_[member.rank].push_back(member.endpoint);
          ask(member.rank, {member.endpoint});
        }
      }
    });
  }

  Questions questions_;
  std::unique_ptr<Directory> directory_;
  Interfaces interfaces_;
  RpcLoop rpc_;
  std::chrono::milliseconds timeout_;
  bool may_be_job_of_one_;
  bool is_rank_0_foreign_ = false;
  std::vector<RankStatus> ranks_;
  std::vector<Endpoints> tried_;
  std::vector<bool> is_host_up_;
  std::vector<std::uint32_t> generations_;               ///< The newest that is known of each rank.
  std::vector<std::optional<std::uint32_t>> vacancies_;  ///< The generation that was retired.
  std::map<Rank, wire::Member> roster_;
  std::set<std::uint64_t> running_stages_;
  std::set<std::uint64_t> joining_stages_;
  unsigned rosters_asked_ = 0;
  unsigned rosters_pending_ = 0;
};

}  // namespace

std::vector<RankStatus> ask_ranks(const Options& job, std::chrono::milliseconds timeout,
                                  Questions questions) {
  return StatusQuery(job, timeout, std::move(questions)).run();
}

}  // namespace bootstrap

std::vector<RankStatus> ask_status(const Options& job, std::chrono::milliseconds timeout) {
  return bootstrap::ask_ranks(job, timeout, [](Rank) { return wire::Question::status; });
}

}  // namespace landfall

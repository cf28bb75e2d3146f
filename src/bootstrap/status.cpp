#include "landfall/status.hpp"

#include <algorithm>
#include <utility>

#include "bootstrap/directory.hpp"
#include "bootstrap/interfaces.hpp"
#include "bootstrap/rpc_loop.hpp"

namespace landfall {
namespace bootstrap {
namespace {

using wire::Purpose;
using wire::Verdict;

class StatusQuery {
 public:
  StatusQuery(const Options& job, std::chrono::milliseconds timeout)
      : directory_(open_directory(job, Role::observer)),
        rpc_(directory_->secret()),
        timeout_(timeout),
        ranks_(directory_->size()),
        tried_(directory_->size()) {}

  std::vector<RankStatus> run() {
    // Every look-up comes first, so that a slow one is not charged to a call's timeout.
    for (Rank rank = 0; rank < ranks_.size(); ++rank) {
      Listing listing = directory_->await_listing(rank);
      ranks_[rank].problem = std::move(listing.problem);
      tried_[rank] = interfaces_.foreign_first(std::move(listing.endpoints));
      if (!tried_[rank].empty()) ask(rank, tried_[rank]);
    }
    rpc_.finish_calls();
    return std::move(ranks_);
  }

 private:
  [[nodiscard]] Letter make_message(Purpose purpose, Rank target) const {
    return {{.target_rank = target, .job_size = directory_->size(), .purpose = purpose}};
  }

  void ask(Rank rank, const Endpoints& endpoints) {
    rpc_.call(endpoints, make_message(Purpose::status, rank), timeout_,
              [this, rank](Outcome& outcome) { take(rank, outcome); });
  }

  void take(Rank rank, Outcome& outcome) {
    using State = RankStatus::State;
    RankStatus& status = ranks_[rank];
    if (status.state != State::silent) return;
    if (outcome.result != Result::answered) {
      status.problem = std::move(outcome.problem);
    } else if (outcome.is(Verdict::accepted)) {
      status = {State::running, to_string(outcome.remote), std::move(outcome.message.report)};
      if (!std::exchange(has_asked_for_roster_, true)) follow_roster(rank, outcome.remote);
    } else if (outcome.is(Verdict::joining) || outcome.is(Verdict::left)) {
      status = {outcome.is(Verdict::left) ? State::closing : State::joining,
                to_string(outcome.remote)};
    } else {
      status.problem = to_string(outcome.remote) + ": it declined to answer";
    }
  }

  /// A replacement may not be at the hosts file's address. A running rank's roster has the new one.
  void follow_roster(Rank rank, const wire::Endpoint& endpoint) {
    rpc_.call({endpoint}, make_message(Purpose::roster, rank), timeout_, [this](Outcome& outcome) {
      for (const wire::Member& member : outcome.message.enclosed<wire::Member>()) {
        if (member.rank >= ranks_.size()) continue;
        if (ranks_[member.rank].state == RankStatus::State::silent &&
            std::ranges::count(tried_[member.rank], member.endpoint) == 0) {
          ask(member.rank, {member.endpoint});
        }
      }
    });
  }

  std::unique_ptr<Directory> directory_;
  Interfaces interfaces_;
  RpcLoop rpc_;
  std::chrono::milliseconds timeout_;
  std::vector<RankStatus> ranks_;
  std::vector<Endpoints> tried_;
  bool has_asked_for_roster_ = false;
};

}  // namespace
}  // namespace bootstrap

std::vector<RankStatus> ask_status(const Options& job, std::chrono::milliseconds timeout) {
  return bootstrap::StatusQuery(job, timeout).run();
}

}  // namespace landfall

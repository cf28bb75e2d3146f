#pragma once

#include <functional>
#include <memory>

#include "membership/desk.hpp"
#include "membership/follower.hpp"
#include "membership/keeper_line.hpp"
#include "node/views/agent.hpp"

namespace landfall::detail {

/// The work of the thread `lf-views`: it tells the keeper how the engine stands, tells the engine
/// what the log says, and completes the requests that the log has settled.
class ViewAgent::Reporter {
 public:
  explicit Reporter(ViewAgent& agent);

  /// Returns when the agent is stopped.
  void run();

 private:
  [[nodiscard]] bool hears_news() const { return line_ && line_->signal() >= 0 && agent_.bell_; }
  /// False once the agent is stopped.
  bool sleep_until(Clock::time_point time);
  /// Empty if there is nothing more to report, as after a retirement.
  std::optional<wire::ViewReport> take_stock();
  /// Returns whether the keeper is catching up, so that the next call should come soon.
  bool send(const wire::ViewReport& report);
  membership::Reply call_keeper(const membership::Request& call);
  std::optional<wire::KeptCopies> list_copies();
  void take_places();
  void follow_log();
  void pass_on_notice();
  void expect_departures();
  void begin_to_leave();
  void say_that_it_has_left();
  void settle_commits();
  void give_up_commits(const wire::ViewReport& report);
  void hand_over(const membership::ViewStart& view);
  /// Adds the time for which requests have waited since the last call of this.
  Clock::duration count_trouble();
  bool is_out_of_time();
  /// Fails the requests once such calls have filled `peer_timeout`, and one more has been made.
  void note_trouble(const std::string& why);
  void fail_requests(const Error& error);

  ViewAgent& agent_;
  Core& core_;
  membership::Follower follower_;
  std::optional<membership::KeeperLine> line_;
  std::optional<membership::Desk> own_desk_;  ///< A job of one rank needs no other keeper.
  membership::Relays relays_;                 ///< For the next call, if its link is dead.
  wire::Endpoint relays_to_{};                ///< Where this rank puts the calls of others through.
  Requests requests_;
  /// The job's `places`, and its `changes` when they were taken.
  std::shared_ptr<const membership::Roster> places_;
  std::uint64_t changes_ = 0;
  std::optional<std::uint64_t> followed_changes_;  ///< The engine has been told of so many.
  /// The keeper has answered since the program asked. Until then the present view goes on.
  bool may_regroup_ = false;
  bool uses_views_ = false;
  bool owes_a_farewell_ = false;
  std::uint64_t noticed_length_ = 0;  ///< Of the log, when the notice was last worked out.
  bool is_view_over_ = false;
  bool wants_a_lease_ = false;
  bool has_news_ = false;        ///< From the keeper, since the last report.
  std::uint64_t following_ = 0;  ///< Of the keeper that answered last.
  Clock::duration trouble_{};
  bool is_last_call_ = false;
  bool was_unanswered_ = false;
  std::optional<Clock::time_point> lost_since_;  ///< Every report since has named a lost rank.
  Clock::time_point counted_at_ = Clock::now();
  Clock::time_point answered_at_{};  ///< Or last not answered.
};

}  // namespace landfall::detail

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <span>
#include <string>

#include "protocol/node_context.hpp"
#include "wire/view_report.hpp"

namespace landfall::protocol {

class Messaging;
class Sessions;

/// A node's own part in the job's views: it ends the present one, and gets back into session with
/// the processes of the next. The keeper decides who those are. See docs/internals/views.md.
///
/// Each `holders` below has the process that holds each rank according to the log, or a vacancy.
class Views {
 public:
  Views(const NodeContext& context, Sessions& sessions, Messaging& messaging)
      : context_(context), sessions_(sessions), messaging_(messaging) {}

  /// From now on every peer is watched. `on_change` is told whenever a view has ended here, and
  /// after that whenever a peer is lost, restarted or readmitted.
  void start(Function<void()> on_change);
  [[nodiscard]] bool are_used() const { return static_cast<bool>(on_change_); }

  /// Rejects the processes that the log has ended.
  void follow_log(std::span<const wire::Member> holders);
  /// Whether that has ever been called.
  [[nodiscard]] bool has_met_a_keeper() const { return has_met_a_keeper_; }
  /// The loss of these processes will be no fault.
  void expect_departures(const std::vector<std::uint64_t>& lives) {
    departing_lives_ = {lives.begin(), lives.end()};
  }
  [[nodiscard]] bool expects_departure_of(const Peer& peer) const {
    return departing_lives_.contains(peer.member.life);
  }
  /// The log says that the job is aborted. The neighbours are told before this process exits.
  void abort(int status);
  /// Makes that view the present one. It ends at once if the job has changed since.
  void enter(std::uint64_t number, std::span<const wire::Member> holders);
  /// Revokes the present view's channels, if it has not ended yet.
  void end(const std::string& why);
  void end_up_to(std::uint64_t number, const std::string& why) {
    if (number_ <= number) end(why);
  }

  /// The replacements that the keeper hears from inside their `join`.
  void follow_joiners(wire::RankSet joiners) { joiners_ = std::move(joiners); }
  /// The keeper asks for this rank's verdict on every holder, unless `round` is 0.
  void follow_round(std::uint64_t round);
  /// Only these ranks have not provably run since this one heard of that round.
  void handle_proofs(std::uint64_t round, std::vector<Rank> unproven);

  /// Fills in how this node stands. With `is_asking`, for a program that waits for the next view,
  /// it also ends the present one and readmits the lost, which takes several calls.
  void take_stock(std::span<const wire::Member> holders, bool is_asking, wire::ViewReport& report);

  // These come in the middle of other work, so the view ends in `take_turn`.
  void handle_loss(const Peer& peer, bool was_live);
  void handle_restart(Peer& peer);
  void handle_readmission() { tell_of_change(); }
  /// The peer is no longer suspected.
  void handle_return(Rank rank) {
    if (are_used()) returned_at_[rank] = context_.now();
  }
  void handle_revocation(ChannelId channel);

  [[nodiscard]] bool has_work() const { return !due_end_.empty(); }
  void take_turn() { end(std::exchange(due_end_, {})); }

 private:
  /// A replacement that the log names, and that has not introduced itself yet.
  struct Newcomer {
    std::uint64_t life = 0;
    Time since{};
  };

  void tell_of_change();
  void end_soon(std::string why);
  void list_the_missing(std::span<const wire::Member> holders, bool is_asking,
                        wire::ViewReport& report);
  [[nodiscard]] bool has_missed_most_of(std::span<const wire::Member> holders) const;
  [[nodiscard]] bool has_every_verdict(std::span<const wire::Member> holders,
                                       const wire::ViewReport& report) const;
  /// Returns whether the session with `holder` is all that the next view needs.
  bool reach(const wire::Member& holder, wire::ViewReport& report);
  [[nodiscard]] bool has_lost(const wire::Member& holder) const;
  [[nodiscard]] bool leaves_to_others(const Peer& peer) const;
  void await_newcomer(const wire::Member& holder);
  [[nodiscard]] bool has_operations() const;

  const NodeContext& context_;
  Sessions& sessions_;
  Messaging& messaging_;
  Function<void()> on_change_;
  std::uint64_t number_ = 0;
  bool is_over_ = true;
  bool has_met_a_keeper_ = false;
  std::string due_end_;
  std::uint64_t round_ = 0;
  std::optional<std::vector<Rank>> unproven_;
  /// The last process of each rank with which a session or a readmission has failed.
  absl::flat_hash_map<Rank, std::uint64_t> lost_lives_;
  /// The processes with which a session has failed since the present view began.
  absl::flat_hash_set<std::uint64_t> broken_lives_;
  absl::flat_hash_set<std::uint64_t> departing_lives_;
  absl::flat_hash_map<Rank, Time> returned_at_;
  absl::flat_hash_map<Rank, Newcomer> newcomers_;
  wire::RankSet joiners_;
};

}  // namespace landfall::protocol

#pragma once

#include <boost/dynamic_bitset.hpp>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "landfall/status.hpp"

namespace landfall::cli::status {

using Json = nlohmann::ordered_json;
/// One bit for each rank of the job.
using RankSet = boost::dynamic_bitset<>;

/// The answers of all ranks, and who waits for whom.
class WaitGraph {
 public:
  explicit WaitGraph(std::vector<RankStatus> answers);

  [[nodiscard]] Rank size() const { return static_cast<Rank>(answers_.size()); }
  [[nodiscard]] const RankStatus& answer(Rank rank) const { return answers_[rank]; }
  /// Null unless the rank is running.
  [[nodiscard]] const Json& report(Rank rank) const { return reports_[rank]; }
  /// "running", "joining", "closing", or "silent" unless the rank has "left" or is "retired".
  [[nodiscard]] std::string state_name(Rank rank) const;

  [[nodiscard]] RankSet in_state(RankStatus::State state) const;
  [[nodiscard]] const RankSet& left() const { return left_; }
  [[nodiscard]] const RankSet& awaited_by(Rank rank) const { return awaited_[rank]; }
  [[nodiscard]] const RankSet& waiters_for(Rank rank) const { return waiters_[rank]; }
  /// Those whose only receives take a message from any rank. They count as waiting for all.
  [[nodiscard]] const RankSet& wildcard_waiters() const { return wildcard_waiters_; }
  /// Those that wait in `next_view`, and so for all running ranks that do not.
  [[nodiscard]] const RankSet& view_waiters() const { return view_waiters_; }
  /// The oldest operation that names its peers, or else the oldest. Null if there is none.
  [[nodiscard]] const Json* blocking_operation(Rank rank) const;
  /// The age of that operation, or zero.
  [[nodiscard]] std::chrono::milliseconds longest_wait(Rank rank) const;

  /// Whether an operation of that rank has completed within the last second.
  [[nodiscard]] bool is_moving(Rank rank) const;
  /// Whether it is certain that the rank is in no collective on that channel.
  [[nodiscard]] bool is_outside_collectives(Rank rank, const Json& channel) const;

  /// The rank's sends that wait for nothing but their receives, oldest first.
  [[nodiscard]] std::vector<const Json*> unreceived_sends(Rank rank) const;
  /// Its receives that name `source` and wait for a message, oldest first.
  [[nodiscard]] std::vector<const Json*> unmet_receives(Rank rank, Rank source) const;

  /// Whether the receiver of this send, which `sender` has made, has posted a receive that matches.
  [[nodiscard]] bool is_on_its_way(Rank sender, const Json& send) const;

  /// Reads a report's list of ranges.
  [[nodiscard]] RankSet ranks_in(const Json& ranges) const;

 private:
  void find_awaited(Rank rank);

  std::vector<RankStatus> answers_;
  std::vector<Json> reports_;
  std::vector<RankSet> awaited_;
  std::vector<RankSet> waiters_;
  RankSet left_;
  RankSet wildcard_waiters_;
  RankSet view_waiters_;
};

/// In rising order.
std::vector<Rank> members_of(const RankSet& set);

}  // namespace landfall::cli::status

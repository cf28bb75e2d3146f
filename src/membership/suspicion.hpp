#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "membership/job.hpp"

namespace landfall::membership {

/// Finds the processes whose sessions fail in one view after another, although they are readmitted
/// each time. A host that drops large packets is one. A commit clears all, since it is progress.
class Suspicion {
 public:
  /// A session that has failed, as one of its ends reports it.
  struct Break {
    Rank from;
    Rank to;
  };

  /// Takes in all the breaks of the job's newest view, between processes that are still holders.
  /// Returns those to retire. A second call for the same view counts nothing twice.
  ///
  /// One fault may end several views, as each of its sessions times out. So breaks that are less
  /// than `apart` from a process's last incident belong to that.
  std::vector<wire::Member> judge(const Job& job, const std::vector<Break>& breaks,
                                  Clock::time_point now, Clock::duration apart);
  /// Whether processes at that one's address have been retired twice since the last commit.
  [[nodiscard]] bool shuns(const Job& job, const wire::Member& process) const;

 private:
  using Host = decltype(wire::Endpoint::address);

  /// Of the two ends of a break, the one with the greater case is taken for its cause.
  struct Case {
    std::size_t partner_hosts = 0;  ///< Of its host.
    std::size_t partners = 0;
    unsigned incidents = 0;
    Rank rank = 0;

    auto operator<=>(const Case&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
  };

  /// One end's part in a break.
  struct Blame {
    std::uint64_t partner;  ///< Its life.
    Clock::time_point at;
  };

  void count(const Job& job, std::span<const Break> breaks, Clock::time_point now);
  Case case_against(const wire::Member& process, Clock::duration apart);
  /// The end of each break that is taken for its cause.
  std::map<Rank, Case> causes_of(const Job& job, std::span<const Break> breaks,
                                 Clock::duration apart);

  std::uint64_t counted_view_ = 0;
  // Since the last commit.
  std::map<std::uint64_t, std::vector<Blame>> blames_;   ///< By life, oldest first.
  std::map<Host, std::set<Host>> partner_hosts_;         ///< These outlast a restart.
  std::map<Host, std::set<std::uint64_t>> convictions_;  ///< The views in which they fell.
};

}  // namespace landfall::membership

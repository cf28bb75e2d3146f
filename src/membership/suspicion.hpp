#pragma once

#include <map>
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
  std::vector<wire::Member> judge(const Job& job, std::vector<Break> breaks, Clock::time_point now,
                                  Clock::duration apart);

 private:
  struct Record {
    unsigned incidents = 0;
    unsigned breaks = 0;
    Clock::time_point last_incident{};
  };

  void count(const Job& job, std::span<const Break> breaks, Clock::time_point now,
             Clock::duration apart);

  std::uint64_t counted_view_ = 0;
  std::map<std::uint64_t, Record> records_;  ///< By life.
};

}  // namespace landfall::membership

#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "landfall/types.hpp"
#include "wire/layout.hpp"
#include "wire/member.hpp"
#include "wire/rank_set.hpp"

namespace landfall::wire {

using HostAddress = decltype(Endpoint::address);

/// A silence of this length is no hiccup. Ranks that are missing when others have come back from a
/// fault get as long again.
constexpr Clock::duration time_to_return(Clock::duration peer_timeout) {
  return peer_timeout * 6 / 5 + std::chrono::milliseconds(1500);
}

/// What the keeper says to every rank of a job alike.
struct KeepersWord {
  enum class Standing : std::uint32_t {
    gathering,  ///< It lacks only the pledges of processes that have had no view yet.
    unsure,     ///< It lacks that of a member, so its log may be an old one.
    cut_off,    ///< It hears too few of the ranks to do what is due.
    sure,
  };

  std::uint64_t term = 0;
  std::uint64_t backed = 0;   ///< So many changes of holders will outlive this keeper.
  std::uint64_t settled = 0;  ///< So many entries will too, and every member has them.
  Standing standing = Standing::gathering;
  std::uint32_t abort_status = 0;  ///< 0 unless the launch has been aborted.
  /// The open round of a dispute, in which the keeper asks for every verdict, or 0.
  std::uint64_t round = 0;

  bool operator==(const KeepersWord&) const = default;
};
static_assert(Packed<KeepersWord> && sizeof(KeepersWord) == 40);

/// A commit, as a rank asks for it and as the log holds it.
struct Commit {
  std::uint64_t view = 0;  ///< On which the program made it. No other view may enter it.
  std::uint64_t number = 0;
  std::string note{};
  /// If the plan is to be applied at it: the ranks without which it outlives a host.
  std::optional<RankSet> leaving{};
  bool skips_the_folder = false;  ///< The job keeps both levels, and this save is only in memory.

  bool operator==(const Commit&) const = default;
  static auto fields(auto& m) {
    return std::tie(m.view, m.number, m.note, m.leaving, m.skips_the_folder);
  }
};

/// What a rank would answer to any replacement's fence. It rejects every process that its copy of
/// the log ends, has pushed all their completions, and counts the newcomers for its lease.
struct Acknowledgement {
  std::uint64_t revoked_channels = 0;
  bool are_leases_over = false;  ///< None that it has helped an ended process to can be left.
  bool are_silent_leases_over = false;  ///< The same, if `Doubt::have_only_the_ranks` holds.

  bool operator==(const Acknowledgement&) const = default;
  static auto fields(auto& m) {
    return std::tie(m.revoked_channels, m.are_leases_over, m.are_silent_leases_over);
  }
};

/// What a rank has in memory of the checkpoint that a commit names.
struct KeptCopies {
  std::uint64_t view = 0;  ///< Of the commit, as is `number`.
  std::uint64_t number = 0;
  std::uint64_t all_parts = 0;  ///< How many the checkpoint has, or 0 if a folder has them too.
  std::vector<std::uint32_t> parts{};

  bool operator==(const KeptCopies&) const = default;
  static auto fields(auto& m) { return std::tie(m.view, m.number, m.all_parts, m.parts); }
};

/// What a rank tells the keeper.
struct ViewReport {
  /// The ranks in these lists mean the processes that held them after so many changes.
  std::uint64_t changes = 0;
  std::uint64_t view = 0;  ///< The newest in the rank's copy of the log.
  bool is_over = false;    ///< That view has ended here.
  /// It waits for the next, and is in session with every process that holds a rank.
  bool is_ready = false;
  std::uint32_t peer_timeout_ms = 0;
  RankSet unreachable{};
  RankSet closed{};
  /// Those with which a session has failed since that view began.
  RankSet broken{};
  std::optional<Commit> commit{};
  std::uint64_t keeper = 0;   ///< The identity of the one to which the rank is pledged, or 0.
  std::uint64_t term = 0;     ///< Of that pledge.
  bool is_settling = false;   ///< It waits only for the others to hear of the newest view.
  std::uint32_t call_ms = 0;  ///< How long the keeper's answers have lately taken.
  bool uses_views = true;     ///< Until its program does, the report is only a pledge.
  bool knows_a_sure_keeper = false;  ///< One has given it all that was backed by then.
  bool knows_more = false;   ///< A fence has told it of an ending that its copy of the log lacks.
  std::uint64_t backed = 0;  ///< So many of its changes, as far as a keeper has told it.
  /// The keeper's round, once every holder that has not provably run since then is in the lists.
  std::uint64_t answered_round = 0;
  std::optional<Acknowledgement> acknowledgement{};
  std::optional<KeptCopies> copies{};  ///< Only between views.
  /// Most holders have been silent to it within `time_to_return`. Only between views.
  bool has_missed_most = false;

  bool operator==(const ViewReport&) const = default;
  static auto fields(auto& m) {
    return std::tie(m.changes, m.view, m.is_over, m.is_ready, m.peer_timeout_ms, m.unreachable,
                    m.closed, m.broken, m.commit, m.keeper, m.term, m.is_settling, m.call_ms,
                    m.uses_views, m.knows_a_sure_keeper, m.knows_more, m.backed, m.answered_round,
                    m.acknowledgement, m.copies, m.has_missed_most);
  }
};

}  // namespace landfall::wire

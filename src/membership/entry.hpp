#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "wire/member.hpp"

namespace landfall::membership {

/// One step in the history of a launch. docs/internals/log.md gives the format.
struct Entry {
  /// The numbers are stored, so only append.
  enum class Kind : std::uint16_t {
    found =
        1,    ///< A job begins, with its roster, the hash of its stage, and its program in `text`.
    replace,  ///< The member takes its rank from all earlier processes.
    retire,   ///< The members are ranks no longer, whether or not they still run.
    finish,   ///< The members have closed or exited with 0. A vacancy will not be filled.
    // The one member of these only names the job.
    view,    ///< The view `number` begins, with all the processes that hold a rank.
    commit,  ///< The present view commits the checkpoint `number`, with the note `text`.
    abort,   ///< The launch ends with the status `number`, for the cause `text`.
    /// Stands in for `number` commits of one job, each of which the next has superseded, and takes
    /// as many indices.
    dropped,
    /// The members take the `Plan::Step` in `number`, by the deadline in `text`.
    plan,
    /// The job of the stage `number` is long over, and `text` is its `Summary`. No folder has one.
    summary,
  };

  /// The `number` of a `replace` or a `retire`: what its writer knew of the processes that it ends.
  enum Deaths : std::uint8_t {
    unknown,    ///< They may still run.
    witnessed,  ///< They have ended, or a finished roll call has fenced them out for good.
    declared,   ///< So have all earlier processes of their ranks, on the operator's word.
  };

  Kind kind = Kind::found;
  std::vector<wire::Member> members{};  ///< Their `run` says which job each belongs to.
  std::uint64_t number = 0;
  std::string text{};

  [[nodiscard]] bool is_a_stand_in() const { return kind == Kind::dropped; }
  [[nodiscard]] std::uint64_t indices() const { return is_a_stand_in() ? number : 1; }
};

/// A log forgets its superseded commits in *volumes* of so many indices, all but the first volume
/// and the last two.
inline constexpr std::uint64_t volume_size = 1024;

/// With a `dropped` entry in place of each run of commits that another of their job follows.
std::vector<Entry> pack_commits(std::vector<Entry> entries);
/// What is left of entries after their first `indices`.
std::vector<Entry> skip(std::vector<Entry> entries, std::uint64_t indices);

std::string encode(const Entry& entry);
/// Reads entries that follow each other. Throws, and names `source`, if one is damaged or is of a
/// format that this release does not know.
std::vector<Entry> decode(std::string_view bytes, std::string_view source);

}  // namespace landfall::membership

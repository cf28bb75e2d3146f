#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "membership/job.hpp"
#include "wire/majority.hpp"

namespace landfall::membership {

/// What one who would change a job's holders knows of a process.
struct Stance {
  enum class Kind : std::uint8_t {
    apart,    ///< It is not heard, or is to go.
    with_us,  ///< It runs, was heard `at` that time, and stays.
    joining,  ///< It has said that it is still in `join`, so the other side may not know of it.
    ended,    ///< Its death or its close has been witnessed.
  };

  Kind kind = Kind::apart;
  Clock::time_point at{};
};

/// Where the one who counts is, which decides a tie.
enum class Whereabouts : std::uint8_t {
  with_the_keeper,
  away_from_the_keeper,
  without_a_keeper,  ///< Each half may have a copy of the job folder, so the lowest rank decides.
};

/// Counts the ranks for a change of holders, a view, or a keeper's word for a lease.
///
/// A process that was ousted while it may have been running counts against this side until the next
/// view, which shows that all who remain know of that. Otherwise a minority could remove the rest a
/// few at a time.
wire::Majority count_side(const Job& job, absl::FunctionRef<Stance(const wire::Member&)> stance_of,
                          Whereabouts whereabouts = Whereabouts::with_the_keeper);

/// Of a process, on whether a keeper may take over, or has its changes backed.
enum class Vote : std::uint8_t {
  in_favour,
  abstains,  ///< It counts against a majority, but leaves the rest free to be unanimous.
  against,
  none,  ///< No other keeper can have had its vote either.
};

/// Whether the holders are unanimous, or most are in favour, after `first` changes and after each
/// count up to `last`. Those that have closed are left out.
bool carries(const Job& job, std::uint64_t first, std::uint64_t last,
             absl::FunctionRef<Vote(const wire::Member&)> vote_of, wire::Majority::Tie tie);

/// For an error: that `count` is no majority, and what to do about it.
std::string explain_minority(const wire::Majority& count);

}  // namespace landfall::membership

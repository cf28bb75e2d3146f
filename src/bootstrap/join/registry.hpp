#pragma once

#include <optional>
#include <vector>

#include "wire/member.hpp"

namespace landfall::bootstrap {

struct Joiner;
using Roster = std::vector<wire::Member>;

/// What `join` needs of the job's log, which src/membership keeps.
class Registry {
 public:
  virtual ~Registry() = default;

  /// Where this process would look first for a keeper that it has to call. It does not block.
  virtual std::optional<wire::Endpoint> keeper(const Joiner& joiner) = 0;
  /// The roster with which this name was founded, if it has been. With `must_know`, it waits for a
  /// keeper that does not answer. Otherwise it then returns nothing.
  virtual std::optional<Roster> founders(Joiner& joiner, bool must_know) = 0;
  /// Leaves out of the joiner's tree the ranks that the last stage began without. And all of the
  /// `overdue` ones, if that stage went on without each of them.
  virtual void leave_out_the_retired(Joiner& joiner, const std::vector<Rank>& overdue) = 0;
  /// Founds the name with `roster`, unless another root has been first. Returns the one that won.
  virtual Roster found(Joiner& joiner, Roster roster) = 0;
  /// Makes this process its rank's replacement in a founded job, and returns the present roster.
  virtual Roster replace(Joiner& joiner) = 0;
};

}  // namespace landfall::bootstrap

#pragma once

#include <set>
#include <vector>

#include "landfall/snapshot.hpp"

namespace landfall::protocol {

/// What the program waits for besides its operations, for status reports and `landfall top`: the
/// gets of a store. Calls come within turns.
class OtherWaits {
 public:
  /// At most `most`, oldest first.
  [[nodiscard]] virtual std::vector<PendingOperation> oldest(std::size_t most) const = 0;
  /// Adds the ranks that the newest `most` wait for, unless those have been left standing.
  virtual void add_awaited(std::set<Rank>& ranks, std::size_t most) const = 0;
  /// Since one last completed. Empty if none has.
  [[nodiscard]] virtual std::optional<std::chrono::milliseconds> quiet_for() const = 0;

 protected:
  ~OtherWaits() = default;
};

/// Programs post for rare events and leave it at that, which is no sign of waiting. Such a post is
/// known by the many later ones that have come and gone.
constexpr bool is_left_standing(Clock::duration age, std::uint64_t later, std::uint64_t pending) {
  constexpr std::uint64_t many = 64;
  return age > std::chrono::seconds(1) && later > pending + many;
}

}  // namespace landfall::protocol

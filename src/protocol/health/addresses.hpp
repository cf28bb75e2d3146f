#pragma once

#include <map>

#include "protocol/health/roster.hpp"

namespace landfall::protocol {

/// Remembers at which of a rank's addresses its heartbeats get through, or which to try next.
///
/// They are numbered as in a greeting: 0 is the advertised one, and the others follow from 1.
class Addresses {
 public:
  struct Choice {
    std::uint32_t number;
    wire::Endpoint endpoint;
  };

  explicit Addresses(const Roster& roster) : roster_(roster) {}

  [[nodiscard]] Choice of(Rank rank) const;
  /// A number beyond the last starts again from the first.
  void choose(Rank rank, std::uint32_t number);
  /// The rank has reached that address of this one's, so it can be reached in the same network.
  void note_call_from(Rank rank, std::uint32_t own_number);

 private:
  const Roster& roster_;
  std::map<Rank, std::uint32_t> numbers_;  ///< Only those that are not 0.
};

}  // namespace landfall::protocol

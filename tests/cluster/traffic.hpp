#pragma once

#include <vector>

#include "tests/support/no_relays.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {

using namespace std::chrono_literals;

inline constexpr Tag tag = 7001;
/// Nobody sends or receives on these, so an operation there stays pending.
inline constexpr Tag never_sent = 8001;
inline constexpr Tag never_received = 8002;

inline const std::vector<std::size_t> records{0, 1, 4 * kib, 100};
inline const std::vector<std::size_t> records_and_tiles{3 * mib + 1, 8, 32 * kib,
                                                        200 * kib,   0, 4 * kib};

/// Sends these sizes to `peer` on one tag while it does the same. Throws unless all arrive intact
/// and in order, and complete in order on both ends.
void trade(const Channel& channel, Rank peer, const std::vector<std::size_t>& sizes,
           std::uint64_t round = 0);

/// Trades round after round, marking "round" for each, until both have seen the mark "enough".
void trade_until_enough(Scenario& job, const Channel& channel, Rank peer,
                        const std::vector<std::size_t>& sizes = records_and_tiles);

/// For the director: returns once trading has moved on.
void await_more_rounds(Scenario& job);

/// Passes a message each way, so that what either rank sent before has reached the other.
void catch_up(const Node& node, Rank peer);

/// Whether the node has declared no peer lost.
testing::AssertionResult has_lost_nobody(const Node& node);

/// Options for one of several jobs that the same processes run.
Options in_subfolder(Options options, std::size_t number);

/// The ranks meet by an exchange, so none can be replaced, and any that survive go on.
Options without_a_log(Scenario& job, Options options);

/// From `first` up to, but without, `end`.
std::vector<Rank> ranks_between(Rank first, Rank end);

/// Counts completions by the thousand. Copies share their count.
class Tally {
 public:
  explicit Tally(std::size_t expected);

  void operator()(const Completion& done) const;
  /// Waits for all of them, for as long as they keep coming.
  [[nodiscard]] testing::AssertionResult all_succeed() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

/// Adds rules to the firewall of the rank's own network, for the packets that come in.
void filter_input(Scenario& job, Rank rank, const std::string& rules);

}  // namespace landfall::test

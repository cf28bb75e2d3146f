#pragma once

#include <string>
#include <tuple>

#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {

inline constexpr Tag tag = 7001;
inline constexpr std::size_t eager_size = 1'001;
inline constexpr std::size_t block_size = 100'001;  ///< It is eager too, but announced first.
inline constexpr std::size_t pulled_size = 700'001;

inline Configure early_budget(std::uint64_t bytes) {
  return [bytes](Options& options) { options.early_budget_bytes = bytes; };
}

/// The simplest queue that a user could write, if not a wise one.
struct RunsAtOnce final : ReadyQueue {
  void push(Batch batch) noexcept override { batch.run_all(); }
};

/// Whether the message goes to the sender's own rank, its size, and the early budget.
using Route = std::tuple<bool, std::size_t, std::uint64_t>;

/// Runs a test over every way that a message can take, since the contract is the same for all.
class OnEveryRoute : public testing::TestWithParam<Route> {
 protected:
  /// Returns once the receiver has seen what was sent before, by way of a message that follows it.
  void let_it_arrive() {
    constexpr Tag follower = 999'999;
    const auto received = receive(receiver_.channel(99), from_, follower, 0);
    EXPECT_THAT(send(sender_.channel(99), to_, follower, {}).wait(), Succeeded());
    EXPECT_TRUE(received.holds(0));
  }

  Transfer send_one(std::uint64_t seed = 0, Tag on = tag) {
    return send(sender_, to_, on, pattern(size_, seed));
  }
  Transfer receive_one(Tag on = tag) { return receive(receiver_, from_, on, size_); }

  const Rank from_ = 0;
  const Rank to_ = std::get<0>(GetParam()) ? 0 : 1;
  const std::size_t size_ = std::get<1>(GetParam());
  Nodes nodes_{2, early_budget(std::get<2>(GetParam()))};
  Node& sender_ = nodes_[from_];
  Node& receiver_ = nodes_[to_];
};

inline std::string name_of_route(const testing::TestParamInfo<Route>& info) {
  const auto [to_self, size, budget] = info.param;
  return std::string(to_self ? "self_" : "peer_") +
         (size == eager_size   ? "eager"
          : size == block_size ? "block"
                               : "pulled") +
         "_budget" + std::to_string(budget);
}

inline auto every_route() {
  return testing::Combine(testing::Bool(), testing::Values(eager_size, block_size, pulled_size),
                          testing::Values(Options{}.early_budget_bytes, 4 * kib, 0));
}

}  // namespace landfall::test

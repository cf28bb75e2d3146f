// Hosts with an MTU of 9,000 on a network that silently drops frames over 1,500 bytes. Handshakes
// and heartbeats get through, and messages do not.

#include <fmt/format.h>

#include <cstdlib>

#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

using testing::AnyOf;
using testing::HasSubstr;

enum class Payload : std::uint8_t { record, tile };
/// Strangers have no standing connection to each other.
enum class Pair : std::uint8_t { neighbours, strangers };
/// What each end does on its error.
enum class Reaction : std::uint8_t { stays, closes, exits };

using LargePacketsDropped = testing::TestWithParam<std::tuple<Payload, Pair, Reaction>>;

std::string name_of_case(const testing::TestParamInfo<LargePacketsDropped::ParamType>& info) {
  const auto [payload, pair, reaction] = info.param;
  return fmt::format("{}_{}_{}", payload == Payload::record ? "record" : "tile",
                     pair == Pair::neighbours ? "neighbours" : "strangers",
                     std::array{"stays", "closes", "exits"}.at(static_cast<std::size_t>(reaction)));
}

INSTANTIATE_TEST_SUITE_P(, LargePacketsDropped,
                         testing::Combine(testing::Values(Payload::record, Payload::tile),
                                          testing::Values(Pair::neighbours, Pair::strangers),
                                          testing::Values(Reaction::stays, Reaction::closes,
                                                          Reaction::exits)),
                         name_of_case);

void expect_hint_in_time(const Scenario& job, const Completion& done) {
  EXPECT_THAT(done, AnyOf(FailedWith(ErrorCode::peer_lost), FailedWith(ErrorCode::peer_left)));
  EXPECT_TRUE(job.fails_in_time(done, done.error.code));
  EXPECT_THAT(done.error.message, HasSubstr("MTU"));
}

[[noreturn]] void exit_without_closing() {
  std::fflush(stdout);
  std::_Exit(testing::Test::HasFailure() ? EXIT_FAILURE : EXIT_SUCCESS);
}

TEST_P(LargePacketsDropped, FailBothEndsInTimeWithAHint) {
  const std::size_t size = std::get<Payload>(GetParam()) == Payload::record ? 4 * kib : 8 * mib;
  const bool strangers = std::get<Pair>(GetParam()) == Pair::strangers;
  const Reaction reaction = std::get<Reaction>(GetParam());
  const Rank ranks = strangers ? 12 : 2;
  const Rank receiver = strangers ? 5 : 1;
  Scenario job({.ranks = ranks, .own_networks = true});
  job.start([&](Node& node) {
    Bytes block = pattern(node.rank() == 0 ? size : 0);
    job.mark("ready");
    job.await("fault");
    if (node.rank() == 0 || node.rank() == receiver) {
      const Transfer transfer = node.rank() == 0 ? send(node, receiver, tag, std::move(block))
                                                 : receive(node, 0, tag, size);
      expect_hint_in_time(job, transfer.wait());
      job.mark("noticed");
      if (reaction == Reaction::closes) return;
      if (reaction == Reaction::exits) exit_without_closing();
    }
    job.await("noticed", 2);
  });
  job.await("ready", ranks);
  for (Rank rank = 0; rank < ranks; ++rank) {
    job.run_on(rank, {"/usr/sbin/nft",
                      "table inet hole { chain large { type filter hook input priority 0; "
                      "meta length > 1500 drop; }; }"});
  }
  job.inject([] {});  // The clock starts at the posts.
}

}  // namespace
}  // namespace landfall::test

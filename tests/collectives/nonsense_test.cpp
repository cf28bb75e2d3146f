#include "collectives/tags.hpp"
#include "tests/collectives/posts.hpp"
#include "tests/support/nodes.hpp"
#include "wire/layout.hpp"

namespace landfall::test {
namespace {

constexpr Tag tag = 5;

/// Rank 0 takes rank 1's first message, which begins with the tags for the answer.
void answer(Nodes& nodes, Tag opening_tag, const std::vector<std::uint64_t>& words) {
  const Transfer opening = receive(nodes[0].channel(1), 1, opening_tag, kib);
  ASSERT_THAT(opening.wait(), Succeeded());
  const auto tags = wire::load<collectives::TagBlock>(opening.buffer());
  const auto bytes = std::as_bytes(std::span(words));
  send(nodes[0].channel(1), 1, tags[1], {bytes.begin(), bytes.end()}).wait();
}

void expect_refusal(const Transfer& operation) {
  EXPECT_THAT(operation.wait(), FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(operation.wait().error.message, testing::HasSubstr("rank 0 sent a message"));
}

TEST(Nonsense, OfATileLargerThanTheBufferFailsTheMulticast) {
  Nodes nodes(2);
  Collectives group(nodes[1].channel(1));
  const Transfer received = receive_multicast(group, 0, Sources::any(), tag, 100);
  answer(nodes, tag, {0, 101, 0, 0});
  expect_refusal(received);
}

TEST(Nonsense, OfAPlaceThatNoTreeHasFailsTheContribution) {
  constexpr std::uint64_t three_children = 3ULL << 32U;
  constexpr std::uint64_t its_own_parent = 1;
  for (const std::uint64_t place : {three_children, its_own_parent}) {
    Nodes nodes(2);
    Collectives group(nodes[1].channel(1));
    const Transfer contribution(pattern(100 * kib), [&](Bytes& values, Callback done) {
      group.contribute_bytes(0, tag, values, Combiner::of<int>(Reduce::max), std::move(done));
      return OperationId::none;
    });
    answer(nodes, collectives::TagBlock::for_offers(tag), {0, place, 0});
    expect_refusal(contribution);
  }
}

}  // namespace
}  // namespace landfall::test

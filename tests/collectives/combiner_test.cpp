#include "tests/collectives/posts.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

void expect_refusal_of(auto how) {
  std::vector<int> values(2);
  Nodes nodes(2);
  const Completions completions;
  for (Rank rank = 0; rank < 2; ++rank) {
    nodes[rank].collectives().allreduce(std::span(values).subspan(rank, 1), how, completions);
  }
  for (Rank rank = 0; rank < 2; ++rank) {
    EXPECT_THAT(completions.next(), FailedWith(ErrorCode::invalid_argument));
  }
}

TEST(AnEmptyCombiner, IsRefused) {
  expect_refusal_of(std::function<int(int, int)>());
  expect_refusal_of(static_cast<int (*)(int, int)>(nullptr));
}

struct Count {
  int value;
};
struct Mass {
  float value;
};

TEST(AFunction, IsRefusedOnAnotherMembersTypeOfTheSameSize) {
  Nodes nodes(2);
  const auto first_of = [](auto lower, auto) { return lower; };
  const auto reduce = [&](ChannelId channel, auto one, auto other) {
    Collectives first(nodes[0].channel(channel));
    Collectives second(nodes[1].channel(channel));
    const Transfer child = allreduce(second, std::vector{other}, first_of);
    return allreduce(first, std::vector{one}, first_of).wait();
  };
  EXPECT_THAT(reduce(1, 1.5F, 1), FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(reduce(2, Mass{}, Count{}), FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(reduce(3, 1L, 1LL), Succeeded());
}

TEST(AFunction, OfUnknownTypeGoesOnlyWithOneOfTheSameName) {
  Nodes nodes(2);
  const auto first_of = [](Mass lower, Mass) { return lower; };
  Mass mass{};
  const auto reduce = [&](ChannelId channel, Combiner typed, std::uint32_t identity) {
    Collectives first(nodes[0].channel(channel));
    Collectives second(nodes[1].channel(channel));
    Mass two{2};
    const Completions both;
    second.allreduce_bytes({&mass, sizeof mass},
                           {[](void*, const void*, std::size_t) {}, sizeof mass, identity}, both);
    first.allreduce_bytes({&two, sizeof two}, std::move(typed), both);
    const bool is_one_ok = both.next().ok();
    EXPECT_EQ(both.next().ok(), is_one_ok);
    return is_one_ok;
  };
  const std::uint32_t masses = Combiner::identity_named("first mass");
  EXPECT_FALSE(reduce(1, Combiner::of<Mass>(first_of), 0));
  EXPECT_FALSE(reduce(2, Combiner::of<Mass>(first_of, 0), 0));
  EXPECT_FALSE(reduce(3, Combiner::of<Mass>(first_of, masses), Combiner::identity_named("count")));
  EXPECT_TRUE(reduce(4, Combiner::of<Mass>(first_of, masses), masses));
  EXPECT_EQ(mass.value, 2);
}

TEST(AFunction, GetsElementsAlignedAsTheirSizeAllows) {
  constexpr std::size_t element_bytes = 256;
  constexpr Rank size = 6;
  Nodes nodes(size);
  std::atomic<std::uintptr_t> low_bits = 0;
  const auto note = [&](void*, const void* higher, std::size_t) {
    low_bits |= reinterpret_cast<std::uintptr_t>(higher) % element_bytes;
  };
  std::vector<Bytes> values(size, Bytes(3 * element_bytes));
  const Completions completions;
  for (Rank rank = 0; rank < size; ++rank) {
    nodes[rank].collectives().allreduce_bytes(
        values[rank], {note, element_bytes, Combiner::identity_named("note")}, completions);
  }
  for (Rank rank = 0; rank < size; ++rank) EXPECT_THAT(completions.next(), Succeeded());
  EXPECT_EQ(low_bits, 0);
}

}  // namespace
}  // namespace landfall::test

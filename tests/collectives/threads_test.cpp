// Operations that two threads post on one tag at once.

#include <thread>

#include "tests/collectives/posts.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

constexpr Rank size = 6;
constexpr Tag tag = 7;
constexpr int count = 600;

/// Calls `post` with each number below `count`, half of them on another thread.
std::vector<Transfer> post_from_two_threads(const std::function<Transfer(int)>& post) {
  std::array<std::vector<Transfer>, 2> posted;
  const auto post_half = [&](int half) {
    for (int number = half; number < count; number += 2) posted[half].push_back(post(number));
  };
  std::jthread other(post_half, 1);
  post_half(0);
  other.join();
  posted[0].insert(posted[0].end(), posted[1].begin(), posted[1].end());
  return posted[0];
}

TEST(TwoThreads, MixNoReductions) {
  Nodes nodes(size);
  const auto sums = post_from_two_threads([&](int) {
    return reduce(nodes[0].collectives(), Sources::any(), tag, std::vector<int>(size - 1),
                  Reduce::sum);
  });
  for (int number = 0; number < count; ++number) {
    for (Rank rank = 1; rank < size; ++rank) {
      std::vector<int> values(size - 1);
      values[rank - 1] = number;
      contribute(nodes[rank].collectives(), 0, tag, values, Reduce::sum);
    }
  }
  for (const Transfer& sum : sums) {
    const std::vector<int> numbers = result_of<int>(sum);
    ASSERT_THAT(numbers, testing::Each(numbers.front()));
  }
}

TEST(TwoThreads, MixNoMulticasts) {
  Nodes nodes(size);
  post_from_two_threads([&](int number) {
    return multicast(nodes[0].collectives(), Sources::any(), tag, pattern(8, number));
  });
  std::vector<Transfer> received;
  for (int number = 0; number < count; ++number) {
    for (Rank rank = 1; rank < size; ++rank)
      received.push_back(receive_multicast(nodes[rank].collectives(), 0, Sources::any(), tag, 8));
  }
  for (std::size_t index = 0; index < received.size(); ++index) {
    ASSERT_THAT(received[index].wait(), Succeeded());
    ASSERT_EQ(received[index].buffer(), received[index - index % (size - 1)].buffer());
  }
}

}  // namespace
}  // namespace landfall::test

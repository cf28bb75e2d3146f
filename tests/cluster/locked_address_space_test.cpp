// No post asks the kernel anything for which it takes the lock on the address space.

#include "tests/cluster/locked_address_space.hpp"

#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

struct Shape {
  std::size_t pieces;
  std::size_t piece_bytes;
};

class LockedAddressSpace : public testing::TestWithParam<Shape> {};
INSTANTIATE_TEST_SUITE_P(, LockedAddressSpace,
                         testing::Values(Shape{1, 20 * kib}, Shape{1, 200 * kib},
                                         Shape{100, 2 * kib}, Shape{4096, 64}));

TEST_P(LockedAddressSpace, BlocksNoPostOfAnotherBuffer) {
  const auto [count, size] = GetParam();
  const Bytes block = pattern(2 * count * size);
  std::vector<ConstBuffer> pieces;
  for (std::size_t i = 0; i < count; ++i) pieces.emplace_back(&block[2 * i * size], size);
  const Completions sent;
  const auto prepare = [&](const Node& node) -> std::function<void()> {
    return [&] { node.send_gather(1, tag, pieces, sent); };
  };
  run_under_a_locked_address_space(prepare, [&](bool has_waited) {
    EXPECT_FALSE(has_waited) << "the post waited for the fault to end";
    EXPECT_THAT(sent.next(), Succeeded());
  });
}

}  // namespace
}  // namespace landfall::test

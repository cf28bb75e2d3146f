// Revocations stay within their part of the bound on memory.

#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

TEST(HeavyMemoryBound, HoldsUnderABurstOfRevocations) {
  constexpr ChannelId count = 2'000'000;
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    const std::size_t before = resident_bytes();
    const auto last = receive(node.channel(count), node.rank(), tag, 0);
    if (node.rank() == 0) node.subscribe(tag, {}, [](Message) {});
    for (Tag each = 0; node.rank() == 0 && each < 100; ++each) node.receive(1, each, {}, {});
    job.meet("ready", 3);
    const std::string reason(200, 'r');
    for (ChannelId id = 1; node.rank() == 1 && id <= count; ++id) node.channel(id).revoke(reason);
    EXPECT_THAT(last.wait(), FailedWith(ErrorCode::revoked));
    job.meet("revoked", 3);
    if (node.rank() == 1 || sanitized) return;
    const std::size_t about = 17 + std::size_t{32} * count / mib;
    EXPECT_LE((peak_resident_bytes() - before) / mib, about) << "MiB more are resident";
  });
}

}  // namespace
}  // namespace landfall::test

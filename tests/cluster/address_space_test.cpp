// A rank that reaches its limit on the address space, as under `ulimit -v`.

#include <malloc.h>
#include <sys/resource.h>

#include <cstdlib>
#include <fstream>

#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;

class AddressSpace : public testing::Test {
 protected:
  void SetUp() override {
    if (sanitized) GTEST_SKIP() << "a sanitizer ends the process when an allocation fails";
    // Otherwise each thread maps 64 MiB for itself when it starts, before the limit is set or after
    // it, and the limit says little about what can still be allocated.
    ASSERT_EQ(mallopt(M_ARENA_MAX, 1), 1);  // NOLINT(concurrency-mt-unsafe): no thread has started
  }

  static void set_limit(rlim_t bytes) {
    const rlimit limit{bytes, RLIM_INFINITY};
    EXPECT_EQ(setrlimit(RLIMIT_AS, &limit), 0);
  }
  static void allow_only(std::size_t more_bytes) {
    std::size_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages;
    set_limit(pages * getpagesize() + more_bytes);
  }
};

TEST_F(AddressSpace, ThatEarlyArrivalsUseUpEndsTheirSessionAndNamesTheCause) {
  constexpr std::size_t size = 4 * kib;
  constexpr int count = 200'000;
  Scenario job(
      {.ranks = 2, .configure = [](Options& options) { options.early_budget_bytes = 4096 * mib; }});
  job.start([&](Node& node) {
    const Rank peer = 1 - node.rank();
    const auto pending = receive(node, peer, never_sent, 0);
    if (node.rank() == 0) {
      // That is too little even if the messages are only announced, as those of a stream can be.
      allow_only(12 * mib);
      job.mark("limited");
    } else {
      job.await("limited");
    }
    const Bytes record = pattern(size);
    for (int i = 0; node.rank() == 1 && i < count; ++i) node.send(0, tag, record, {});
    const Completion& done = pending.wait();
    set_limit(RLIM_INFINITY);
    EXPECT_THAT(done, FailedWith(ErrorCode::peer_lost));
    EXPECT_THAT(done.error.message, HasSubstr("out of memory"));

    drain(node);
    job.meet("failed", 2);
    block_on_success([&](Callback readmitted) { node.readmit(peer, std::move(readmitted)); });
    trade(node, peer, {size, mib});
  });
}

TEST_F(AddressSpace, ThatHasNoRoomForASubscriptionsMessageFailsOnlyThatSend) {
  constexpr std::size_t size = 256 * mib;
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    trade(node, 1 - node.rank(), {mib});
    if (node.rank() == 0) {
      node.subscribe(tag, {.bytes = size}, [](Message) {});
      allow_only(size / 2);
    }
    job.meet("limited", 2);
    if (node.rank() == 1) {
      const Transfer large = send(node, 0, tag, Bytes(size));
      EXPECT_THAT(send(node, 0, tag, pattern(mib)).wait(), Succeeded());
      EXPECT_THAT(large.wait(), UndeliveredWith(ErrorCode::no_room));
    }
    job.meet("sent", 2);
  });
}

}  // namespace
}  // namespace landfall::test

// Where a collective stands among the job's other traffic.

#include "tests/collectives/posts.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

constexpr std::size_t records = 2000;

/// Each of two ranks queues records for the other, and then runs `operation`. `check` is given how
/// many of the other's records arrived before that had ended.
void behind_records(auto operation, auto check) {
  Scenario job({.ranks = 2, .own_networks = true, .link_bits_per_second = 50'000'000});
  job.start([&](Node& node) {
    const Rank other = 1 - node.rank();
    std::atomic<std::size_t> arrived = 0;
    const Bytes record = pattern(4 * kib);
    Bytes sink(records * record.size());
    for (Tag tag = 0; tag < records; ++tag) {
      node.receive(other, tag, std::span(sink).subspan(tag * record.size(), record.size()),
                   [&](const Completion&) { ++arrived; });
    }
    EXPECT_THAT(enter_barrier(node.collectives()).wait(), Succeeded());
    for (Tag tag = 0; tag < records; ++tag)
      node.send(other, tag, record, [](const Completion&) {}, {.priority = 1000});
    EXPECT_THAT(operation(node).wait(), Succeeded());
    check(arrived.load());
    job.linger("checked");
  });
  job.await("checked", 2);
  job.kill({0, 1});
}

const auto passed_them = [](std::size_t arrived) { EXPECT_LT(arrived, records / 2); };
const auto waited_for_them = [](std::size_t arrived) { EXPECT_GT(arrived, records / 2); };

Transfer sum(Node& node, std::size_t count, CollectiveOptions options = {}) {
  return on_copy_of(std::vector(count, 1.0), [&](auto copy, Callback done) {
    node.collectives().allreduce(copy, Reduce::sum, std::move(done), options);
  });
}

TEST(ByDefault, ADotProductPassesRecords) {
  behind_records([](Node& node) { return sum(node, 1); }, passed_them);
}

TEST(ByDefault, ALargeSumPassesRecords) {
  behind_records([](Node& node) { return sum(node, 40'000); }, passed_them);
}

TEST(ByDefault, AFewNumbersPassRecordsToARootAndBack) {
  behind_records(
      [](Node& node) {
        Collectives& group = node.collectives();
        const std::vector one{1.0};
        const bool is_root = node.rank() == 0;
        wait_for({is_root ? reduce(group, 1, 0, one, Reduce::sum)
                          : contribute(group, 0, 0, one, Reduce::sum)});
        return is_root ? multicast(group, 1, 0, pattern(8)) : receive_multicast(group, 0, 1, 0, 8);
      },
      passed_them);
}

TEST(AnUrgentReceiver, DoesNotWaitForTheRecordsOfARoutineRoot) {
  behind_records(
      [](Node& node) {
        if (node.rank() == 0) return multicast(node.collectives(), 1, 0, pattern(256 * kib));
        return on_copy_of(Bytes(256 * kib), [&](auto tile, Callback done) {
          node.collectives().receive_multicast(0, 1, 0, tile, std::move(done), {.priority = 1001});
        });
      },
      passed_them);
}

TEST(ALowPriority, OfTheOperationLetsRecordsGoFirst) {
  behind_records([](Node& node) { return sum(node, 1, {.priority = 0}); }, waited_for_them);
}

TEST(ALowPriority, OfTheGroupLetsRecordsGoFirst) {
  behind_records(
      [](Node& node) {
        node.collectives().set_priority(0);
        return sum(node, 1);
      },
      waited_for_them);
}

}  // namespace
}  // namespace landfall::test

// glibc takes a program's thread-local data out of the stack of each of its threads. This program
// has more of it than a stack usually holds, so it is a suite of its own.

#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

thread_local std::array<char, 9 * mib> work_array;

TEST(LargeThreadLocalData, LeavesRoomOnTheStacksOfProgressThreadsAndWorkers) {
  asm volatile("" : : "r"(work_array.data()) : "memory");
  ThreadPool pool;
  const Node node = Node::join({}, pool);
  const Transfer received = receive(node, 0, 1, 8 * mib);
  EXPECT_THAT(send(node, 0, 1, pattern(8 * mib)).wait(), Succeeded());
  EXPECT_TRUE(received.holds(8 * mib));

  const Inbox<bool> ran;
  pool.submit([ran] {
    std::array<char, 256 * kib> locals{};
    asm volatile("" : : "r"(locals.data()) : "memory");
    ran(true);
  });
  EXPECT_TRUE(ran.next());
}

}  // namespace
}  // namespace landfall::test

// While the upper halves of the vector registers are in use, code that was built for plain SSE runs
// several times slower. No call may leave them so on the program's thread.

#ifdef __x86_64__

#include <cpuid.h>

#include <thread>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

bool has_register_tracking() {
  unsigned features = 0;
  unsigned unused = 0;
  return __builtin_cpu_supports("avx") &&
         __get_cpuid_count(0xd, 1, &features, &unused, &unused, &unused) != 0 &&
         (features & (1U << 2)) != 0;
}

/// Reads the processor's XINUSE bits for the upper parts of YMM0-15 and ZMM0-15.
bool are_upper_halves_in_use() {
  unsigned low = 0;
  asm volatile("xgetbv" : "=a"(low) : "c"(1) : "rdx", "memory");
  return (low & (1U << 2 | 1U << 6)) != 0;
}

TEST(Registers, ASendLeavesTheUpperHalvesClean) {
  if (!has_register_tracking()) GTEST_SKIP() << "the processor does not report their use";
  Nodes nodes(2);
  for (const std::size_t size : {kib, kib, 4 * kib, 8 * kib, 64 * kib, 200 * kib}) {
    const Transfer received = receive(nodes[1], 0, tag, size);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));  // So that this thread writes it.
    const Transfer sent(pattern(size), [&](const Bytes& block, Callback callback) {
      asm volatile("vzeroupper" ::: "memory");
      const OperationId id = nodes[0].send(1, tag, block, std::move(callback));
      EXPECT_FALSE(are_upper_halves_in_use()) << size;
      return id;
    });
    EXPECT_THAT(sent.wait(), Succeeded());
    EXPECT_TRUE(received.holds(size));
  }
}

}  // namespace
}  // namespace landfall::test

#endif

// Each of these should give an error, and kills the process instead.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <cstdlib>
#include <thread>

#include "launch/system.hpp"
#include "os/descriptor.hpp"
#include "tests/allocation/failing_allocator.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

/// Runs `work` in a process of its own, which must get to its end without a failure.
void expect_survival(const std::function<void()>& work) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT((work(), std::_Exit(0)), testing::ExitedWithCode(0), "");
}

TEST(OutOfMemory, OnAProgressThreadCostsOnlyTimeOrAnError) {
  const KnownIssue issue("Terminated by signal 6.*bad_alloc");
  expect_survival([] {
    Nodes nodes(2);
    fail_allocations_on("lf-control");
    const std::array transfers{receive(nodes[1], 0, tag, 8 * mib),
                               send(nodes[0], 1, tag, pattern(8 * mib))};
    std::this_thread::sleep_for(1s);
    fail_allocations_on(nullptr);
    for (const Transfer& transfer : transfers) transfer.wait();
  });
}

/// For the threads that start afterwards.
void refuse_process_vm_calls() {
  std::array<sock_filter, 5> rules{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_process_vm_readv, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_process_vm_writev, 1, 0),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM),
  }};
  const sock_fprog filter{rules.size(), rules.data()};
  launch::checked(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "give up privileges");
  launch::checked(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), "filter system calls");
}

void send_while_truncating(std::size_t size) {
  Nodes nodes(2);
  const os::Descriptor file(memfd_create("tile", MFD_CLOEXEC));
  const ConstBuffer tile(mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0), size);
  const std::jthread truncating([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(5ms)) {
      for (const std::size_t length : {std::size_t{0}, size}) {
        launch::checked(ftruncate(file.get(), length), "resize a file");
      }
    }
  });
  for (const auto end = Clock::now() + 5s; Clock::now() < end;) {
    nodes[0].send(1, tag, tile, {});
    receive(nodes[1], 0, tag, size).wait();
  }
}

TEST(Sandbox, SurvivesATilesFileBeingTruncatedInFlight) {
  const KnownIssue issue("Terminated by signal 7");
  expect_survival([] {
    refuse_process_vm_calls();
    send_while_truncating(16 * mib);
  });
}

TEST(Record, SurvivesItsFileBeingTruncatedInFlight) {
  const KnownIssue issue("Terminated by signal 7");
  expect_survival([] { send_while_truncating(128 * kib); });
}

}  // namespace
}  // namespace landfall::test

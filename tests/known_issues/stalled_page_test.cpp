// A buffer whose page does not come, as from a file server that hangs.

#include <linux/futex.h>

#include <cstring>
#include <thread>

#include "tests/bootstrap/host.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/cluster/slow_page.hpp"
#include "tests/known_issues/hung_file.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

class StalledPage : public testing::Test {
 protected:
  void SetUp() override {
    if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused: " << std::strerror(errno);
  }

  /// Rank 0 sends that much from the page, and rank 1 receives it.
  static Transfer post(const Node& node, const LazyMemory& memory, std::size_t size) {
    if (node.rank() == 1) return receive(node, 0, tag + 1, size);
    return {{}, [&](Bytes&, Callback callback) {
              return node.send(1, tag + 1, memory.bytes().first(size), std::move(callback));
            }};
  }
};

TEST_F(StalledPage, DoesNotHoldBackTheErrorOfItsOwnSend) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const LazyMemory memory(4 * mib);
    const SlowPage page(&memory.bytes()[2 * mib]);
    const Transfer transfer = post(node, memory, 4 * mib);
    if (node.rank() == 1) job.linger("posted");
    page.await_touch();
    job.mark("touched");
    job.await("fault");
    {
      const KnownIssue issue("over 10 s");
      EXPECT_TRUE(ends_in_time(job, transfer));
    }
    page.page_in();
    EXPECT_THAT(transfer.wait(), FailedWith(ErrorCode::peer_lost));
  });
  job.await("touched");
  job.kill(1);
}

TEST_F(StalledPage, DoesNotPauseTheRecordsOfOtherTags) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const LazyMemory memory(page_bytes);
    const SlowPage page(memory.bytes().data());
    trade(node, 1 - node.rank(), records);
    const Transfer transfer = post(node, memory, 20 * kib);
    if (node.rank() == 0) page.await_touch();
    job.meet("touched", 2);
    const Clock::time_point began = Clock::now();
    trade(node, 1 - node.rank(), records, 1);
    {
      const KnownIssue issue("records waited");
      EXPECT_LT((Clock::now() - began) / 1ms, 100) << "the records waited, in ms";
    }
    page.page_in();
    EXPECT_THAT(transfer.wait(), Succeeded());
  });
}

/// A fault inside a futex call keeps the lock on the address space, as any fault does on some file
/// systems. A thread that then maps memory waits for it, and shuts out all who would share it.
std::array<std::jthread, 2> lock_address_space(Scenario& job, const std::filesystem::path& file) {
  std::jthread mapper([&job] {
    job.await("faulting");
    const LazyMemory memory(page_bytes);
  });
  std::jthread faulter([file] {
    const os::Descriptor hung(open(file.c_str(), O_RDONLY | O_CLOEXEC));
    void* const page =
        mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE, hung.get(), 0);
    std::uint32_t own = 0;
    EXPECT_EQ(syscall(SYS_futex, &own, FUTEX_WAKE_OP_PRIVATE, 0, 0UL, page, 0), -1);
  });
  return {std::move(mapper), std::move(faulter)};
}

TEST(LockedAddressSpace, BlocksNoPostOfAnotherBuffer) {
  if (!isolate()) return;
  const std::filesystem::path folder = std::filesystem::temp_directory_path() / "hung";
  Scenario job({.ranks = 2});
  std::optional<HungFileSystem> files;
  job.prepare([&] {
    create_directory(folder);
    files.emplace();
  });
  if (files && !files->mount_on(folder)) GTEST_SKIP() << "needs FUSE";
  job.start([&](Node& node) {
    trade(node, 1 - node.rank(), {20 * kib});
    if (node.rank() == 1) {
      EXPECT_TRUE(receive(node, 0, tag, 20 * kib).holds(20 * kib));
      return;
    }
    Bytes record = pattern(20 * kib);
    const auto threads = lock_address_space(job, folder / "file");
    job.await("locked");
    const auto sent = send(node, 1, tag, std::move(record));
    {
      const KnownIssue issue("the post waited");
      EXPECT_EQ(job.count("unlocking"), 0U) << "the post waited for the fault to end";
    }
    EXPECT_THAT(sent.wait(), Succeeded());
  });
  files->serve_until_read();
  job.mark("faulting");
  std::this_thread::sleep_for(200ms);
  job.mark("locked");
  std::this_thread::sleep_for(2s);
  job.mark("unlocking");
}

}  // namespace
}  // namespace landfall::test

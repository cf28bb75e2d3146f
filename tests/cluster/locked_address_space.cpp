#include "tests/cluster/locked_address_space.hpp"

#include <fcntl.h>
#include <linux/futex.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <thread>

#include "tests/bootstrap/host.hpp"
#include "tests/cluster/hung_file.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/cluster/slow_page.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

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

/// Leaves this thread's heap with a megabyte that it need not ask the kernel for.
void stock_the_heap() {
  mallopt(M_TRIM_THRESHOLD, 64 * mib);
  const std::vector<Bytes> pieces(64, pattern(16 * kib));
}

}  // namespace

void run_under_a_locked_address_space(
    const std::function<std::function<void()>(const Node&)>& prepare,
    const std::function<void(bool has_waited)>& check) {
  if (sanitized) GTEST_SKIP() << "the sanitizer maps memory as it goes";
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
    catch_up(node, 1 - node.rank());
    if (node.rank() == 1) {
      node.subscribe(tag, {}, [](Message) {});
      return job.await("checked");
    }
    const std::function<void()> post = prepare(node);
    stock_the_heap();
    // The first look at a mark is a page fault, which would wait for the lock itself.
    for (const char* mark : {"locked", "unlocking"}) EXPECT_EQ(job.count(mark), 0U);
    const auto threads = lock_address_space(job, folder / "file");
    job.await("locked");
    post();
    const bool has_waited = job.count("unlocking") > 0;
    job.mark("posted");
    check(has_waited);
    job.mark("checked");
  });
  files->serve_until_read();
  job.mark("faulting");
  std::this_thread::sleep_for(200ms);
  job.mark("locked");
  eventually([&] { return job.count("posted") > 0; }, 3s);
  job.mark("unlocking");
}

}  // namespace landfall::test

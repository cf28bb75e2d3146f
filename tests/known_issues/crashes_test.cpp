// Each of these should give an error, and kills the process instead.

#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <thread>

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

void require(bool condition) {
  if (!condition) std::_Exit(1);
}

/// A shared mapping of a file that can be truncated.
struct MappedFile {
  explicit MappedFile(std::size_t size) {
    resize(size);
    bytes = {static_cast<std::byte*>(
                 mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)),
             size};
  }

  void resize(std::size_t size) const { require(ftruncate(file.get(), size) == 0); }

  os::Descriptor file{memfd_create("block", MFD_CLOEXEC)};
  std::span<std::byte> bytes;
};

/// Moves one message between `bytes` and ordinary memory, and returns how that ended for `bytes`.
ErrorCode move(Nodes& nodes, std::span<std::byte> bytes, bool sends) {
  const Completions done;
  sends ? nodes[0].send(1, tag, bytes, done) : nodes[0].receive(1, tag, bytes, done);
  (sends ? receive(nodes[1], 0, tag, bytes.size()) : send(nodes[1], 0, tag, Bytes(bytes.size())))
      .wait();
  return done.next().error.code;
}

/// The parameter says whether the buffer is the sender's.
using TruncatedFile = testing::TestWithParam<bool>;

INSTANTIATE_TEST_SUITE_P(, TruncatedFile, testing::Bool(),
                         [](const auto& info) { return info.param ? "sent" : "received"; });

TEST_P(TruncatedFile, FailsARecord) {
  const KnownIssue issue("Terminated by signal 7");
  expect_survival([] {
    Nodes nodes(2);
    const MappedFile mapped(4 * kib);
    mapped.resize(0);
    require(move(nodes, mapped.bytes, GetParam()) == ErrorCode::invalid_argument);
  });
}

TEST_P(TruncatedFile, FailsATileThatIsInFlight) {
  const KnownIssue issue("Terminated by signal 7");
  expect_survival([] {
    Nodes nodes(2);
    const MappedFile mapped(16 * mib);
    const std::jthread truncating([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        std::this_thread::sleep_for(5ms);
        mapped.resize(0);
        std::this_thread::sleep_for(1ms);
        mapped.resize(mapped.bytes.size());
      }
    });
    for (const auto end = Clock::now() + 10s; Clock::now() < end;) {
      const ErrorCode code = move(nodes, mapped.bytes, GetParam());
      require(code == ErrorCode::ok || code == ErrorCode::invalid_argument);
    }
  });
}

TEST(ReadOnlyBuffer, FailsARecord) {
  const KnownIssue issue("Terminated by signal 11");
  expect_survival([] {
    Nodes nodes(2);
    const MappedFile mapped(4 * kib);
    require(mprotect(mapped.bytes.data(), mapped.bytes.size(), PROT_READ) == 0);
    require(move(nodes, mapped.bytes, false) == ErrorCode::invalid_argument);
  });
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

}  // namespace
}  // namespace landfall::test

// Memory that cannot be used fails its own transfer at both ends.

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "os/descriptor.hpp"
#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;

/// A mapping of a file that can be truncated.
class MappedFile {
 public:
  explicit MappedFile(std::size_t size, int sharing = MAP_SHARED) {
    resize(size);
    bytes = {static_cast<std::byte*>(
                 mmap(nullptr, size, PROT_READ | PROT_WRITE, sharing, file.get(), 0)),
             size};
  }
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile() { munmap(bytes.data(), bytes.size()); }

  void resize(std::size_t size) const { EXPECT_EQ(ftruncate(file.get(), size), 0); }

  os::Descriptor file{memfd_create("block", MFD_CLOEXEC)};
  std::span<std::byte> bytes;
};

/// Repeats `work` while the file is emptied and restored 300 times.
void while_truncating(const MappedFile& mapped, const std::function<void()>& work) {
  std::atomic<int> truncations = 0;
  const std::jthread truncating([&] {
    for (; truncations < 300; ++truncations) {
      std::this_thread::sleep_for(5ms);
      mapped.resize(0);
      std::this_thread::sleep_for(1ms);
      mapped.resize(mapped.bytes.size());
    }
  });
  while (truncations < 300 && !testing::Test::HasFailure()) work();
}

template <typename Buffer>
std::vector<Buffer> cut_up(std::span<std::byte> bytes, std::size_t piece_bytes) {
  std::vector<Buffer> pieces;
  for (; !bytes.empty(); bytes = bytes.subspan(std::min(piece_bytes, bytes.size())))
    pieces.emplace_back(bytes.first(std::min(piece_bytes, bytes.size())));
  return pieces;
}

/// The parameter says whether the memory is the sender's.
class BadMemory : public testing::TestWithParam<bool> {
 protected:
  /// Moves one message between `bytes` and ordinary memory, and returns how both ends fared.
  ErrorCode move(std::span<std::byte> bytes, std::size_t piece_bytes = SIZE_MAX) {
    const Completions done;
    GetParam() ? nodes_[0].send_gather(1, tag, cut_up<ConstBuffer>(bytes, piece_bytes), done)
               : nodes_[0].receive_scatter(1, tag, cut_up<MutableBuffer>(bytes, piece_bytes), done);
    const Transfer other = GetParam() ? receive(nodes_[1], 0, tag, bytes.size())
                                      : send(nodes_[1], 0, tag, Bytes(bytes.size()));
    EXPECT_EQ(done.next().error.code, other.wait().error.code);
    return other.wait().error.code;
  }

  void truncate_in_flight(std::size_t size) {
    const MappedFile mapped(size);
    while_truncating(mapped, [&] {
      EXPECT_THAT(move(mapped.bytes), AnyOf(ErrorCode::ok, ErrorCode::invalid_argument));
    });
    EXPECT_EQ(move(mapped.bytes), ErrorCode::ok);
  }

  Nodes nodes_{2};
};

INSTANTIATE_TEST_SUITE_P(, BadMemory, testing::Bool(),
                         [](const auto& info) { return info.param ? "sent" : "received"; });

TEST_P(BadMemory, PastTheEndOfItsFileFailsARecord) {
  for (const std::size_t size : {std::size_t{1}, 4 * kib, 64 * kib}) {
    const MappedFile mapped(size);
    mapped.resize(0);
    EXPECT_EQ(move(mapped.bytes), ErrorCode::invalid_argument);
    mapped.resize(size);
    EXPECT_EQ(move(mapped.bytes), ErrorCode::ok);
  }
}

TEST_P(BadMemory, AmongManyRecordsFailsOnlyItsOwn) {
  constexpr std::size_t count = 500;
  const std::size_t size = getpagesize();
  const MappedFile from(count * size);
  const MappedFile to(count * size);
  const auto is_bad = [](Tag each) { return each % 97 == 50; };
  const Completions done;
  for (Tag each = 0; each < count; ++each) {
    const auto sent = from.bytes.subspan(each * size, size);
    const auto received = to.bytes.subspan(each * size, size);
    std::ranges::copy(pattern(size, each), sent.begin());
    if (is_bad(each)) mprotect((GetParam() ? sent : received).data(), size, PROT_NONE);
    nodes_[1].receive(0, each, received, done);
    nodes_[0].send(1, each, sent, done);
  }
  for (std::size_t left = 2 * count; left > 0; --left) {
    const Completion next = done.next();
    ASSERT_EQ(next.error.code, is_bad(next.tag) ? ErrorCode::invalid_argument : ErrorCode::ok);
    ASSERT_TRUE(is_bad(next.tag) || std::ranges::equal(to.bytes.subspan(next.tag * size, size),
                                                       pattern(size, next.tag)));
  }
}

TEST_P(BadMemory, FailsOnAThreadThatBlocksEverySignal) {
  const MappedFile mapped(mib);
  mapped.resize(0);
  std::jthread([&] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    for (const std::size_t size : {4 * kib, 64 * kib, mib}) {
      EXPECT_EQ(move(mapped.bytes.first(size)), ErrorCode::invalid_argument);
      EXPECT_EQ(move(mapped.bytes.first(size), 16), ErrorCode::invalid_argument);
    }
  }).join();
}

TEST_P(BadMemory, ThatIsProtectedFailsARecord) {
  const MappedFile mapped(4 * kib);
  ASSERT_EQ(mprotect(mapped.bytes.data(), 4 * kib, GetParam() ? PROT_NONE : PROT_READ), 0);
  EXPECT_EQ(move(mapped.bytes), ErrorCode::invalid_argument);
}

/// `mincore` calls every page of a file resident if the caller may not write to that file.
TEST_P(BadMemory, InAnotherUsersFileFailsAListOfShortPieces) {
  for (const std::size_t size : {32 * kib, 4 * mib}) {
    const MappedFile mapped(size, MAP_PRIVATE);
    mapped.resize(size / 2);
    const bool is_root =
        geteuid() == 0 && fchmod(mapped.file.get(), 0644) == 0 && seteuid(65'534) == 0;
    prctl(PR_SET_DUMPABLE, 1);
    EXPECT_EQ(move(mapped.bytes, 16), ErrorCode::invalid_argument);
    ASSERT_TRUE(!is_root || seteuid(0) == 0);
  }
}

TEST_P(BadMemory, ThatIsTruncatedInFlightFailsAtMostThatTile) { truncate_in_flight(16 * mib); }

TEST_P(BadMemory, ThatIsTruncatedInFlightFailsAtMostThatRecord) { truncate_in_flight(128 * kib); }

TEST(BadRecord, ThatIsTruncatedDuringASendCopyFailsAtMostThat) {
  Nodes nodes(2);
  nodes[1].subscribe(tag, {}, [](Message) {});
  const MappedFile mapped(512 * kib);
  while_truncating(mapped, [&] {
    const Completions done;
    ASSERT_EQ(nodes[0].send_copy(1, tag, mapped.bytes, done), ErrorCode::ok);
    EXPECT_THAT(done.next().error.code, AnyOf(ErrorCode::ok, ErrorCode::invalid_argument));
  });
}

/// Answers the `process_vm_*` calls with `action`, on the threads that start afterwards.
void filter_process_vm_calls(std::uint32_t action) {
  std::array<sock_filter, 5> rules{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_vm_readv, 2, 0),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_vm_writev, 1, 0),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW), BPF_STMT(BPF_RET | BPF_K, action)}};
  const sock_fprog filter{rules.size(), rules.data()};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0)
    std::_Exit(2);
}

/// No `process_vm_*` call is allowed, so no record can wait for the lock that those take.
void move_records_under_a_filter() {
  filter_process_vm_calls(SECCOMP_RET_KILL_PROCESS);
  bool is_intact = false;
  {
    Nodes nodes(2);
    const Bytes record = pattern(4 * kib);
    nodes[0].send(1, tag, record, {});
    is_intact = nodes[0].send_copy(1, tag, record) == ErrorCode::ok &&
                receive(nodes[1], 0, tag, 4 * kib).holds(4 * kib) &&
                receive(nodes[1], 0, tag, 4 * kib).holds(4 * kib);
  }
  std::_Exit(is_intact ? 0 : 1);
}

TEST(RecordDeathTest, NeedsNoCallThatLocksTheAddressSpace) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(move_records_under_a_filter(), testing::ExitedWithCode(0), "");
}

void truncate_tiles_in_a_sandbox() {
  filter_process_vm_calls(SECCOMP_RET_ERRNO | EPERM);
  for (const std::size_t size : {mib / 2, 16 * mib}) {
    Nodes nodes(2);
    const MappedFile mapped(2 * size);
    while_truncating(mapped, [&] {
      const Completions done;
      nodes[0].send(1, tag, mapped.bytes.first(size), done);
      nodes[1].receive(0, tag, mapped.bytes.last(size), done);
      EXPECT_EQ(done.next().error.code, done.next().error.code);
    });
  }
  std::_Exit(testing::Test::HasFailure() ? 1 : 0);
}

TEST(SandboxDeathTest, SurvivesATilesFileBeingTruncatedInFlight) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(truncate_tiles_in_a_sandbox(), testing::ExitedWithCode(0), "");
}

TEST_P(BadMemory, IsNotMemoryThatAnUnprivilegedHandlerSuppliesOnDemand) {
  const os::Descriptor faults(
      static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | UFFD_USER_MODE_ONLY)));
  if (!faults) GTEST_SKIP() << "userfaultfd is refused";
  const MappedFile mapped(64 * kib);
  uffdio_api api{.api = UFFD_API, .features = 0, .ioctls = 0};
  const uffdio_range range{reinterpret_cast<std::uintptr_t>(mapped.bytes.data()), 64 * kib};
  uffdio_register watch{.range = range, .mode = UFFDIO_REGISTER_MODE_MISSING, .ioctls = 0};
  ASSERT_EQ(ioctl(faults.get(), UFFDIO_API, &api), 0);
  ASSERT_EQ(ioctl(faults.get(), UFFDIO_REGISTER, &watch), 0);
  const std::jthread supplier([&] {
    pollfd watched{.fd = faults.get(), .events = POLLIN, .revents = 0};
    poll(&watched, 1, 20'000);
    uffdio_zeropage zeros{.range = range, .mode = 0, .zeropage = 0};
    ioctl(faults.get(), UFFDIO_ZEROPAGE, &zeros);
  });
  EXPECT_EQ(move(mapped.bytes.first(4 * kib)), ErrorCode::ok);
}

/// Its parts are one memory, so a checksum of the buffer fails although the path is good.
TEST(AliasedBuffer, LosesNoPeer) {
  constexpr std::size_t size = 16 * mib;
  constexpr std::size_t step = 64 * kib;
  const MappedFile mapped(size);
  for (std::size_t at = 0; at < size; at += step) {
    ASSERT_NE(mmap(&mapped.bytes[at], step, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
                   mapped.file.get(), 0),
              MAP_FAILED);
  }
  Nodes nodes(2);
  const Completions done;
  nodes[0].receive(1, tag, mapped.bytes, done);
  EXPECT_THAT(send(nodes[1], 0, tag, pattern(size)).wait(), Succeeded());
  EXPECT_THAT(done.next(), Succeeded());
}

TEST_P(BadMemory, IsNotMemoryThatTheKernelCannotPin) {
  const os::Descriptor secret(static_cast<int>(syscall(SYS_memfd_secret, O_CLOEXEC)));
  if (!secret || ftruncate(secret.get(), mib) != 0) GTEST_SKIP() << "needs memfd_secret";
  void* const tile = mmap(nullptr, mib, PROT_READ | PROT_WRITE, MAP_SHARED, secret.get(), 0);
  if (tile == MAP_FAILED) GTEST_SKIP() << "needs a megabyte of locked memory";
  EXPECT_EQ(move({static_cast<std::byte*>(tile), mib}), ErrorCode::ok);
  munmap(tile, mib);
}

TEST(LongList, WithAPageThatIsProtectedAfterItsPostFailsBothEnds) {
  constexpr std::size_t size = 320 * kib;
  Nodes nodes(2);
  const std::span bytes(static_cast<std::byte*>(mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                                     MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
                        size);
  const Completions done;
  nodes[0].receive_scatter(1, tag, cut_up<MutableBuffer>(bytes, 8), done);
  ASSERT_EQ(mprotect(&bytes[128 * kib], 64 * kib, PROT_READ), 0);
  EXPECT_THAT(send(nodes[1], 0, tag, pattern(size)).wait(),
              FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(done.next(), FailedWith(ErrorCode::invalid_argument));
  munmap(bytes.data(), size);
}

TEST(BadRecord, OfASendCopyFailsThroughItsCallback) {
  Nodes nodes(1);
  const MappedFile mapped(4 * kib);
  mapped.resize(0);
  const Completions done;
  EXPECT_EQ(nodes[0].send_copy(0, tag, mapped.bytes, done), ErrorCode::ok);
  EXPECT_THAT(done.next(), UndeliveredWith(ErrorCode::invalid_argument));
}

TEST(ScatterList, MayNameOnePieceManyTimes) {
  constexpr std::size_t rows = 2048;
  constexpr std::size_t padding_bytes = 64;
  constexpr std::size_t stride = 4 * kib + padding_bytes;
  Nodes nodes(2);
  Bytes tile(rows * 4 * kib);
  Bytes padding(padding_bytes);
  std::vector<MutableBuffer> pieces;
  for (const MutableBuffer row : cut_up<MutableBuffer>(tile, 4 * kib))
    pieces.insert(pieces.end(), {row, padding});
  const Completions done;
  nodes[0].receive_scatter(1, tag, pieces, done);
  const Transfer sent = send(nodes[1], 0, tag, pattern(rows * stride));
  ASSERT_THAT(done.next(), Succeeded());
  for (std::size_t row = 0; row < rows; ++row)
    ASSERT_EQ(std::memcmp(&tile[row * 4 * kib], &sent.buffer()[row * stride], 4 * kib), 0);
  EXPECT_EQ(inspect(nodes[0]).peers.at(1).counters.corrupt_frames, 0U);
}

}  // namespace
}  // namespace landfall::test

#include "net/lender.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <array>
#include <numeric>

namespace landfall::net {
namespace {

class Lending : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()), 0);
    near = os::Descriptor(ends[0]);
    far = os::Descriptor(ends[1]);
  }

  os::Descriptor near;
  os::Descriptor far;
  Lender lender{1};
};

TEST_F(Lending, LeavesNothingOfARefusedWriteForTheNext) {
  std::vector<std::uint32_t> words(1 << 20);
  std::iota(words.begin(), words.end(), 0);
  const auto sent = std::as_bytes(std::span(words)).subspan(3);
  std::vector<std::byte> received(sent.size());
  unsigned refusals = 0;
  for (std::size_t written = 0, read = 0; read < sent.size();) {
    while (written < sent.size()) {
      const ssize_t bytes = lender.lend(near.get(), sent.subspan(written)).value_or(0);
      ASSERT_NE(bytes, 0);
      if (bytes < 0) break;
      written += bytes;
    }
    refusals += written < sent.size() ? 1 : 0;
    const ssize_t bytes = recv(far.get(), &received[read], received.size() - read, 0);
    ASSERT_GT(bytes, 0);
    read += bytes;
  }
  EXPECT_GT(refusals, 0U);
  EXPECT_TRUE(std::ranges::equal(received, sent));
}

TEST_F(Lending, LeavesABadBufferToTheCopy) {
  constexpr std::size_t bytes = 1 << 16;
  void* const memory = mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT_FALSE(lender.lend(near.get(), {static_cast<const std::byte*>(memory), bytes}));
  munmap(memory, bytes);
}

}  // namespace
}  // namespace landfall::net

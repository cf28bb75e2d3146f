#include "net/page_touch.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "net/guards.hpp"
#include "protocol/base/connection.hpp"

namespace landfall::net {
namespace {

using protocol::Access;

class PageTouch : public testing::TestWithParam<decltype(&touch_pages)> {
 protected:
  static constexpr std::size_t pages = 600;

  PageTouch() { std::ranges::fill(memory, std::byte{7}); }
  ~PageTouch() override { munmap(memory.data(), memory.size()); }

  [[nodiscard]] bool allows(Access access, std::size_t offset, std::size_t bytes) const {
    const iovec part = protocol::iovec_of(memory.subspan(offset, bytes));
    return GetParam()({&part, 1}, access);
  }

  const std::size_t page_bytes = sysconf(_SC_PAGESIZE);
  const std::span<std::byte> memory{
      static_cast<std::byte*>(mmap(nullptr, pages* page_bytes, PROT_READ | PROT_WRITE,
                                   MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
      pages* page_bytes};
};

TEST_P(PageTouch, FindsOneBadPageAnywhereAndLooksNoFurtherThanItShould) {
  for (const std::size_t page : {1, 255, 256, 257, 599}) {
    const std::size_t start = page * page_bytes;
    ASSERT_EQ(mprotect(&memory[start], page_bytes, PROT_READ), 0);
    EXPECT_TRUE(allows(Access::read, 0, memory.size()));
    EXPECT_FALSE(allows(Access::write, 0, memory.size()));
    ASSERT_EQ(mprotect(&memory[start], page_bytes, PROT_NONE), 0);
    EXPECT_TRUE(allows(Access::write, 1, start - 1));
    EXPECT_FALSE(allows(Access::read, 1, start));
    ASSERT_EQ(mprotect(&memory[start], page_bytes, PROT_READ | PROT_WRITE), 0);
  }
}

TEST_P(PageTouch, ChangesNothingOutsideWhatItMayWrite) {
  EXPECT_TRUE(allows(Access::read, 0, memory.size()));
  EXPECT_TRUE(allows(Access::write, 5, page_bytes));
  std::ranges::fill(memory.subspan(5, page_bytes), std::byte{7});
  EXPECT_EQ(std::ranges::count(memory, std::byte{7}), std::ssize(memory));
}

INSTANTIATE_TEST_SUITE_P(, PageTouch, testing::Values(&touch_pages, &touch_pages_singly));

TEST(GuardedCopy, MovesEveryPieceOrSaysThatOneIsBad) {
  Guards guards;
  for (protocol::Guard* guard : {&guards.usual(), &guards.for_posts()}) {
    std::array theirs{std::byte{1}, std::byte{2}, std::byte{3}};
    std::array<std::byte, 2> own{};
    const std::array<iovec, 2> ends{{{&theirs[2], 1}, {theirs.data(), 1}}};
    const std::array<iovec, 2> half_constant{{ends[0], {const_cast<char*>("constant"), 1}}};
    EXPECT_TRUE(guard->copy(half_constant, own, Access::read, true));
    EXPECT_FALSE(guard->copy(half_constant, own, Access::write, true));

    theirs[2] = std::byte{3};
    EXPECT_TRUE(guard->copy(ends, own, Access::read, true));
    EXPECT_EQ(own, (std::array{std::byte{3}, std::byte{1}}));
    own = {std::byte{7}, std::byte{8}};
    EXPECT_TRUE(guard->copy(ends, own, Access::write, true));
    EXPECT_EQ(theirs, (std::array{std::byte{8}, std::byte{2}, std::byte{7}}));
  }
}

void copy_with_the_standard_streams_closed() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) close(stream);
  PipePool pipes;
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (write(stream, "log", 3) >= 0) std::_Exit(1);
  }
  std::array theirs{std::byte{1}, std::byte{2}};
  std::array<std::byte, 2> own{};
  const iovec memory = protocol::iovec_of(theirs);
  std::_Exit(pipes.copy({&memory, 1}, own, Access::read) == true && own == theirs ? 0 : 2);
}

TEST(GuardedCopyDeathTest, TakesInNoOutputToAClosedStandardStream) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(copy_with_the_standard_streams_closed(), testing::ExitedWithCode(0), "");
}

TEST(GuardedCopy, MovesMoreThanAPipeHolds) {
  constexpr std::size_t first = 100'003;
  std::vector<std::byte> own(300'000);
  for (std::size_t i = 0; i < own.size(); ++i) own[i] = static_cast<std::byte>(i % 251);
  std::vector<std::byte> theirs(own.size());
  const std::size_t second = own.size() - first;
  const std::array<iovec, 3> swapped{{{&theirs[second], first}, {}, {theirs.data(), second}}};
  PipePool pipes;
  EXPECT_EQ(pipes.copy(swapped, own, Access::write), true);
  std::vector<std::byte> back(own.size());
  EXPECT_EQ(pipes.copy(swapped, back, Access::read), true);
  EXPECT_EQ(back, own);
  std::rotate(own.begin(), own.begin() + first, own.end());
  EXPECT_EQ(theirs, own);
}

}  // namespace
}  // namespace landfall::net

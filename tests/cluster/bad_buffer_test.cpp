// A tile's buffer that is unusable, or slow to page in, affects only that tile.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <thread>

#include "os/descriptor.hpp"
#include "tests/cluster/slow_page.hpp"
#include "tests/cluster/tap.hpp"
#include "tests/cluster/traffic.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;

constexpr std::size_t tile_bytes = 8 * mib;
constexpr Rank sender = 0;
constexpr Rank receiver = 1;
constexpr Tag special = tag + 1;

/// A tile's worth of pages, of a file or of none.
class Mapping {
 public:
  explicit Mapping(int file = -1)
      : bytes_(static_cast<std::byte*>(mmap(nullptr, tile_bytes, PROT_READ | PROT_WRITE,
                                            file < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED,
                                            file, 0)),
               tile_bytes) {
    std::memcpy(bytes_.data(), pattern(tile_bytes).data(), tile_bytes);
  }
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping() { munmap(bytes_.data(), bytes_.size()); }

  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }
  /// Not at the start or the end of any chunk.
  [[nodiscard]] std::byte* inner_page() const { return &bytes_[5 * mib + 3 * page_bytes]; }

  [[nodiscard]] Transfer post(const Node& node, std::size_t size = tile_bytes) const {
    const auto bytes = bytes_.first(size);
    return {{}, [&](Bytes&, Callback callback) {
              return node.rank() == sender
                         ? node.send(receiver, special, bytes, std::move(callback))
                         : node.receive(sender, special, bytes, std::move(callback));
            }};
  }

 private:
  std::span<std::byte> bytes_;
};

enum class Damage { protected_page, all_protected, truncated };

void move_with_a_bad_buffer(Rank culprit, Damage damage) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const os::Descriptor file(memfd_create("tile", MFD_CLOEXEC));
    ASSERT_EQ(ftruncate(file.get(), tile_bytes), 0);
    const Mapping mapping(file.get());
    if (node.rank() == culprit) {
      const int allowed = culprit == sender ? PROT_NONE : PROT_READ;
      ASSERT_EQ(0, damage == Damage::truncated ? ftruncate(file.get(), 3 * mib)
                   : damage == Damage::all_protected
                       ? mprotect(mapping.bytes().data(), tile_bytes, allowed)
                       : mprotect(mapping.inner_page(), page_bytes, allowed));
    }
    const auto post_good = [&](std::uint64_t seed) {
      return node.rank() == sender ? send(node, receiver, special, pattern(mib, seed))
                                   : receive(node, sender, special, mib);
    };
    const Transfer before = post_good(1);
    const Transfer bad = mapping.post(node);
    const Transfer after = post_good(2);

    EXPECT_THAT(bad.wait(), FailedWith(ErrorCode::invalid_argument));
    const std::string name = node.rank() == culprit
                                 ? fmt::format("its buffer of {} bytes at {}", tile_bytes,
                                               fmt::ptr(mapping.bytes().data()))
                             : culprit == sender ? "the sender's buffer"
                                                 : "the receiver's buffer";
    EXPECT_THAT(bad.wait().error.message, HasSubstr(name));
    EXPECT_TRUE(before.holds(mib, 1));
    EXPECT_TRUE(after.holds(mib, 2));
    EXPECT_LE(before.wait().ready_at, bad.wait().ready_at);
    EXPECT_LE(bad.wait().ready_at, after.wait().ready_at);
    trade(node, 1 - node.rank(), records_and_tiles);
    EXPECT_TRUE(has_lost_nobody(node));
  });
}

TEST(BadBuffer, ReadOnlyAtTheReceiver) { move_with_a_bad_buffer(receiver, Damage::all_protected); }
TEST(BadBuffer, UnreadableAtTheSender) { move_with_a_bad_buffer(sender, Damage::all_protected); }
TEST(BadBuffer, OnePageAtTheReceiver) { move_with_a_bad_buffer(receiver, Damage::protected_page); }
TEST(BadBuffer, OnePageAtTheSender) { move_with_a_bad_buffer(sender, Damage::protected_page); }
TEST(BadBuffer, TruncatedAtTheReceiver) { move_with_a_bad_buffer(receiver, Damage::truncated); }
TEST(BadBuffer, TruncatedAtTheSender) { move_with_a_bad_buffer(sender, Damage::truncated); }

/// Rank 2 is killed in the middle of a tile each way with the rank whose page is slow. Once
/// the window `is_warm`, the page lies in a chunk of full size.
void move_with_a_slow_page(Rank culprit, unsigned threads, bool is_warm = false) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused: " << std::strerror(errno);
  constexpr Rank victim = 2;
  constexpr std::size_t long_bytes = 128 * mib;
  Scenario job(
      {.ranks = 3, .configure = [=](Options& options) { options.progress_threads = threads; }});
  job.start([&](Node& node) {
    const auto dawdle = [](auto bytes) {
      if (bytes.size() > 16 * kib) std::this_thread::sleep_for(100ms);
    };
    if (node.rank() == victim) install({.received = dawdle, .sent = dawdle});
    std::vector<Transfer> doomed;
    if (node.rank() == victim || node.rank() == culprit) {
      const Rank other = node.rank() == victim ? culprit : victim;
      doomed = {send(node, other, tag, Bytes(long_bytes), {.priority = -1}),
                receive(node, other, tag, long_bytes, {.priority = -1})};
    }
    if (node.rank() == victim) job.linger("ready");
    const Mapping mapping;
    if (node.rank() == receiver) std::memset(mapping.bytes().data(), 0, tile_bytes);
    std::optional<SlowPage> page;
    if (node.rank() == culprit) page.emplace(mapping.inner_page());
    job.meet("ready", 3);
    if (is_warm) trade(node, 1 - node.rank(), {32 * mib});

    const Transfer slow = mapping.post(node);
    std::jthread pager;
    if (page) {
      page->await_touch();
      pager = std::jthread([&] {
        std::this_thread::sleep_for(15s);
        job.mark("paged in");
        page->page_in();
      });
      job.mark("touched");
    }
    job.await("fault");
    for (const Transfer& each : doomed) EXPECT_TRUE(job.fails_in_time(each));
    trade(node, 1 - node.rank(), records_and_tiles);
    EXPECT_EQ(job.count("paged in"), 0U) << "other tiles waited for the page";

    EXPECT_THAT(slow.wait(), Succeeded());
    EXPECT_EQ(job.count("paged in"), 1U);
    EXPECT_EQ(std::memcmp(mapping.bytes().data(), pattern(tile_bytes).data(), tile_bytes), 0);
    trade(node, 1 - node.rank(), records_and_tiles);
  });
  job.await("touched");
  job.kill(victim);
}

TEST(SlowPage, AtAReceiverWithOneMover) { move_with_a_slow_page(receiver, 2); }
TEST(SlowPage, InALargeChunkAtTheReceiver) { move_with_a_slow_page(receiver, 2, true); }
TEST(SlowPage, AtASenderWithOneMover) { move_with_a_slow_page(sender, 2); }
TEST(SlowPage, AtAReceiverWithThreeMovers) { move_with_a_slow_page(receiver, 4); }
TEST(SlowPage, AtASenderWithThreeMovers) { move_with_a_slow_page(sender, 4); }

/// A mover holds the buffer, so the old session's error must not come after the new has begun.
TEST(SlowPage, OfAnOldSessionIsGivenBackBeforeThePeerIsReadmitted) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused: " << std::strerror(errno);
  const Mapping mapping;
  Nodes nodes(2);
  const SlowPage page(mapping.inner_page());
  const Transfer slow = mapping.post(nodes[sender]);
  const Transfer other_half = receive(nodes[receiver], sender, special, tile_bytes);
  page.await_touch();
  const std::optional<Node> old = nodes.replace(receiver);
  const Completions readmitted;
  nodes[sender].readmit(receiver, readmitted);
  EXPECT_TRUE(readmitted.stays_empty(1s));
  page.page_in();
  EXPECT_THAT(readmitted.next(), Succeeded());
  EXPECT_FALSE(slow.stays_pending({}));
  EXPECT_THAT(slow.wait(), FailedWith(ErrorCode::peer_lost));
}

/// Whose buffer has the fault in its head, the message's size, and whether the receive is late.
class HeadBuffer : public testing::TestWithParam<std::tuple<Rank, std::size_t, bool>> {
 protected:
  /// Posts on a connection that is idle, so that the head is pushed.
  [[nodiscard]] Transfer post(Scenario& job, const Node& node, const Mapping& mapping) const {
    catch_up(node, 1 - node.rank());
    std::this_thread::sleep_for(20ms);
    if (node.rank() == (is_late_ ? receiver : sender)) {
      job.await("posted");
      std::this_thread::sleep_for(20ms);
    }
    Transfer transfer = mapping.post(node, size_);
    job.mark("posted");
    return transfer;
  }

  static std::byte* page_in_the_head(const Mapping& mapping) {
    return &mapping.bytes()[2 * page_bytes];
  }

  const Rank culprit_ = std::get<0>(GetParam());
  const std::size_t size_ = std::get<1>(GetParam());
  const bool is_late_ = std::get<2>(GetParam());
};

TEST_P(HeadBuffer, ThatIsBadFailsOnlyItsOwnTransfer) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const Mapping mapping;
    if (node.rank() == culprit_) {
      const int allowed = culprit_ == sender ? PROT_NONE : PROT_READ;
      ASSERT_EQ(mprotect(page_in_the_head(mapping), page_bytes, allowed), 0);
    }
    EXPECT_THAT(post(job, node, mapping).wait(), FailedWith(ErrorCode::invalid_argument));
    trade(node, 1 - node.rank(), records_and_tiles);
    EXPECT_TRUE(has_lost_nobody(node));
    EXPECT_EQ(inspect(node).early_bytes, 0U);
  });
}

/// The test's own thread posts and then looks for the fault, so it must not be the one to take it.
TEST_P(HeadBuffer, ThatIsSlowHoldsUpOnlyItsOwnTransfer) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused: " << std::strerror(errno);
  std::atomic<unsigned> held_turns = 0;
  Scenario job({.ranks = 2, .configure = [&](Options& options) {
                  options.log_level = LogLevel::info;
                  options.log_sink = [&](LogLevel, std::string_view text) {
                    held_turns += text.find("waits for its buffer") != std::string_view::npos;
                  };
                }});
  job.start([&](Node& node) {
    const Mapping mapping;
    if (node.rank() == receiver) std::memset(mapping.bytes().data(), 0, size_);
    std::optional<SlowPage> page;
    if (node.rank() == culprit_) page.emplace(page_in_the_head(mapping));
    const Transfer slow = post(job, node, mapping);
    if (page) {
      page->await_touch();
      job.mark("touched");
    }
    job.await("touched");
    trade(node, 1 - node.rank(), records_and_tiles);
    EXPECT_TRUE(slow.stays_pending());
    job.meet("traded", 2);
    if (page) page->page_in();

    EXPECT_THAT(slow.wait(), Succeeded());
    EXPECT_EQ(std::memcmp(mapping.bytes().data(), pattern(tile_bytes).data(), size_), 0);
    EXPECT_EQ(inspect(node).early_bytes, 0U);
    EXPECT_EQ(held_turns, 0U);
  });
}

INSTANTIATE_TEST_SUITE_P(Pushed, HeadBuffer,
                         testing::Combine(testing::Values(sender, receiver),
                                          testing::Values(300 * kib, mib), testing::Bool()));

/// Whether the receive is posted late.
class EagerBlockBuffer : public testing::TestWithParam<bool> {
 protected:
  static constexpr std::size_t size = 200 * kib;

  /// Three blocks follow each other on one tag. Returns their transfers.
  static std::vector<Transfer> post(Scenario& job, const Node& node,
                                    const std::array<Mapping, 3>& mappings) {
    catch_up(node, 1 - node.rank());
    if (node.rank() == (GetParam() ? receiver : sender)) job.await("posted");
    std::this_thread::sleep_for(20ms);
    std::vector<Transfer> transfers;
    transfers.reserve(mappings.size());
    for (const Mapping& mapping : mappings) transfers.push_back(mapping.post(node, size));
    job.mark("posted");
    return transfers;
  }
};

TEST_P(EagerBlockBuffer, ThatIsBadFailsOnlyItsOwnTransfer) {
  for (const Rank culprit : {sender, receiver}) {
    Scenario job({.ranks = 2});
    job.start([&](Node& node) {
      const std::array<Mapping, 3> mappings;
      if (node.rank() == culprit)
        ASSERT_EQ(mprotect(&mappings[1].bytes()[2 * page_bytes], page_bytes, PROT_NONE), 0);
      const std::vector<Transfer> transfers = post(job, node, mappings);
      EXPECT_THAT(transfers[0].wait(), Succeeded());
      EXPECT_THAT(transfers[1].wait(), FailedWith(ErrorCode::invalid_argument));
      EXPECT_THAT(transfers[2].wait(), Succeeded());
      EXPECT_TRUE(has_lost_nobody(node));
      EXPECT_EQ(inspect(node).early_bytes, 0U);
    });
  }
}

/// The first holds the control thread, and the others a copier or a mover each.
TEST_P(EagerBlockBuffer, ThatIsSlowHoldsUpOnlyItsOwnTag) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused: " << std::strerror(errno);
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const std::array<Mapping, 3> mappings;
    std::vector<SlowPage> pages;
    for (const Mapping& mapping : mappings) {
      if (node.rank() == sender) break;
      std::memset(mapping.bytes().data(), 0, size);
      pages.emplace_back(&mapping.bytes()[2 * page_bytes]);
    }
    const std::vector<Transfer> transfers = post(job, node, mappings);
    if (!pages.empty()) pages.front().await_touch();
    job.meet("touched", 2);
    trade(node, 1 - node.rank(), records_and_tiles);
    EXPECT_TRUE(transfers.front().stays_pending());
    job.meet("traded", 2);
    for (const SlowPage& page : pages) page.page_in();

    for (const Transfer& transfer : transfers) EXPECT_THAT(transfer.wait(), Succeeded());
    for (const Mapping& mapping : mappings)
      EXPECT_EQ(std::memcmp(mapping.bytes().data(), pattern(tile_bytes).data(), size), 0);
    EXPECT_TRUE(has_lost_nobody(node));
  });
}

INSTANTIATE_TEST_SUITE_P(, EagerBlockBuffer, testing::Bool());

}  // namespace
}  // namespace landfall::test

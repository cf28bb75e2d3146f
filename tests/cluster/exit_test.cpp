// What peers see of a rank that calls exit() while its node is open.

#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <thread>

#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

constexpr Tag tag = 7;

// NOLINTNEXTLINE(concurrency-mt-unsafe): it is what is tested
[[noreturn]] void call_exit(int status) { std::exit(status); }

/// exit() flushes streams after all of its handlers, which is when this runs `last_step`.
void when_exit_flushes(std::function<void()> last_step) {
  static const auto* const step = new std::function<void()>(std::move(last_step));
  cookie_io_functions_t functions{};
  functions.write = [](void*, const char*, std::size_t bytes) {
    (*step)();
    return static_cast<ssize_t>(bytes);
  };
  std::fputc('x', fopencookie(nullptr, "w", functions));
}

class ExitWithStatus : public testing::TestWithParam<int> {};

TEST_P(ExitWithStatus, ConfirmsNoSendWhoseReceiveItWillNotQueue) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    if (node.rank() == 1) {
      node.receive(0, tag, {}, [](const Completion&) {});
      when_exit_flushes([&] {
        job.mark("exiting");
        job.await("sent");
        _exit(0);
      });
      call_exit(GetParam());
    }
    job.await("exiting");
    const Transfer sent = send(node, 1, tag, {});
    std::this_thread::sleep_for(a_while);
    job.mark("sent");
    EXPECT_FALSE(sent.wait().ok());
  });
}

TEST_P(ExitWithStatus, ReadsNoBufferThatStaticDestructorsMayHaveFreed) {
  // With no budget, the record is refused, and would have to be read again.
  Scenario job({.ranks = 2, .configure = [](Options& options) { options.early_budget_bytes = 0; }});
  job.start([&](Node& node) {
    if (node.rank() == 1) {
      const std::array sent{send(node, 0, tag, pattern(kib)), send(node, 0, tag + 1, pattern(mib))};
      EXPECT_THAT(barrier(node), Succeeded());
      job.await("met");
      when_exit_flushes([&] {
        for (const Transfer& each : sent) std::ranges::fill(each.buffer(), std::byte{});
        job.mark("freed");
        job.await("posted");
        _exit(0);
      });
      call_exit(GetParam());
    }
    EXPECT_THAT(barrier(node), Succeeded());
    job.mark("met");
    job.await("freed");
    const std::array received{receive(node, 1, tag, kib), receive(node, 1, tag + 1, mib)};
    std::this_thread::sleep_for(a_while);
    job.mark("posted");
    for (const Transfer& each : received) {
      EXPECT_THAT(each.wait(),
                  FailedWith(GetParam() == 0 ? ErrorCode::peer_left : ErrorCode::peer_lost));
    }
  });
}

INSTANTIATE_TEST_SUITE_P(, ExitWithStatus, testing::Values(0, 3));

/// Rank 0 hears the last confirmation of each other rank, and takes none for crashed.
TEST(ExitWithZero, ClosesTheNodeAsQuickExitDoes) {
  constexpr int turns = 200;
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    if (node.rank() != 0) {
      for (int turn = 0; turn < turns; ++turn) {
        ASSERT_EQ(node.send_copy(0, tag, {}), ErrorCode::ok);
        ASSERT_THAT(receive(node, 0, tag, 0).wait(), Succeeded());
      }
      node.rank() == 1 ? call_exit(0) : std::quick_exit(0);
    }
    for (const Rank peer : {1, 2}) {
      for (int turn = 0; turn < turns; ++turn) {
        ASSERT_THAT(receive(node, peer, tag, 0).wait(), Succeeded());
        ASSERT_EQ(node.send_copy(peer, tag, {}), ErrorCode::ok);
      }
      EXPECT_THAT(drain(node), Succeeded());
      EXPECT_THAT(receive(node, peer, tag, 0).wait(), FailedWith(ErrorCode::peer_left));
    }
  });
}

class ExitInsideATurn : public testing::TestWithParam<bool> {};

TEST_P(ExitInsideATurn, ClosesTheNodeToo) {
  const bool is_at_once = GetParam();
  Scenario job({.ranks = 3});
  job.start_unjoined([&](const Options& options, ReadyQueue& pool) {
    struct : ReadyQueue {
      void push(Batch batch) noexcept override { batch.run_all(); }
    } inside_push;
    const Node node = Node::join(options, options.rank == 1U && !is_at_once ? inside_push : pool);
    if (node.rank() == 1) {
      node.receive(0, tag, {}, [](const Completion&) { call_exit(0); }, {.at_once = is_at_once});
      job.linger("joined");
    }
    job.meet("joined", 3);
    if (node.rank() == 0) {
      EXPECT_THAT(send(node, 1, tag, {}).wait(), Succeeded());
    }
    EXPECT_THAT(receive(node, 1, tag, 0).wait(), FailedWith(ErrorCode::peer_left));
    job.meet("told", 2);
  });
}

INSTANTIATE_TEST_SUITE_P(, ExitInsideATurn, testing::Bool());

}  // namespace
}  // namespace landfall::test

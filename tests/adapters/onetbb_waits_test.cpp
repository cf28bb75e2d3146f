// Callbacks beside threads that wait or are busy.

#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/parallel_for.h>

#include <future>
#include <latch>

#include "onetbb_fixture.hpp"
#include "submit.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

/// Since this thread's first call.
std::ptrdiff_t stack_in_use() {
  auto* const here = static_cast<const char*>(__builtin_frame_address(0));
  static thread_local const char* const first = here;
  return first - here;
}

void expect_half_of_the_stack_but(std::size_t slack_bytes) {
  pthread_attr_t attributes;
  ASSERT_EQ(pthread_getattr_np(pthread_self(), &attributes), 0);
  void* lowest = nullptr;
  std::size_t bytes = 0;
  pthread_attr_getstack(&attributes, &lowest, &bytes);
  pthread_attr_destroy(&attributes);
  const auto left = static_cast<char*>(__builtin_frame_address(0)) - static_cast<char*>(lowest);
  EXPECT_GT(left, bytes / 2 - slack_bytes);
}

TEST_F(OneTbb, EveryThreadMayBeInBlockOnInsideACallbackAndNoOtherStartsMeanwhile) {
  for (const int slots : {1, 2}) {
    tbb::task_arena small(slots, 0);
    std::atomic<int> inside = 0;
    std::latch finished(slots + 2);
    onetbb::ArenaQueue queue(small);
    const Node alone = Node::join({}, queue);
    for (int job = 0; job < slots + 2; ++job) {
      submit(queue, [&, job] {
        EXPECT_LE(++inside, slots);
        if (job == 0) block_on_success([&](Callback then) { alone.barrier(std::move(then)); });
        for (int round = 0; round < 1000; ++round) {
          alone.send(0, job, {}, {});
          block_on_success([&](Callback then) { alone.receive(0, job, {}, std::move(then)); });
        }
        --inside;
        finished.count_down();
      });
    }
    finished.wait();
    block_on_success([&](Callback then) { alone.drain(std::move(then)); });
  }
}

TEST_F(OneTbb, CallbacksRunWhileEveryThreadWaitsInsideATask) {
  std::latch all_inside(threads);
  const auto wait_for_own_block = [&](Tag tag) {
    all_inside.arrive_and_wait();
    tbb::task_group group;
    tbb::task_handle use = group.defer([&] { intact += inbox[tag] == block_for(tag) ? 1 : 0; });
    channel.receive(peer, tag, inbox[tag], [&](const Completion&) { group.run(std::move(use)); });
    EXPECT_EQ(channel.send_copy(peer, tag, outbox[tag] = block_for(tag)), ErrorCode::ok);
    group.wait();
  };
  arena->execute([&] {
    tbb::parallel_for(Tag{0}, Tag{threads}, wait_for_own_block, tbb::simple_partitioner());
  });
  EXPECT_EQ(intact, threads);
}

// oneTBB lends an arena without workers a thread only for as long as it has enqueued tasks.
TEST_F(OneTbb, ACallbackRunsAfterTheOnlyThreadHasLeftTheArena) {
  const tbb::global_control no_workers(tbb::global_control::max_allowed_parallelism, 1);
  tbb::task_arena alone(1);
  for (int round = 0; round < 5; ++round) {
    std::promise<void> second_ran;
    onetbb::ArenaQueue queue(alone);
    alone.execute([&] {
      tbb::task_group group;
      tbb::task_handle held = group.defer([] {});
      Batch batch(Job::from([&] { held = {}; }));
      // While this thread collects so many, the one that was lent comes, finds nothing and goes.
      for (int job = 0; job < 200'000; ++job) batch.push(Job::from({}));
      batch.push(Job::from([&] { second_ran.set_value(); }));
      queue.push(std::move(batch));
      group.wait();
    });
    ASSERT_EQ(second_ran.get_future().wait_for(std::chrono::minutes(1)), std::future_status::ready);
  }
}

TEST_F(OneTbb, ABlockedCallbackHoldsUpNoOtherOfItsBatch) {
  std::promise<void> second_ran;
  std::future_status status{};
  {
    onetbb::ArenaQueue queue(*arena);
    Batch batch(
        Job::from([&] { status = second_ran.get_future().wait_for(std::chrono::minutes(1)); }));
    batch.push(Job::from([&] { second_ran.set_value(); }));
    queue.push(std::move(batch));
  }
  EXPECT_EQ(status, std::future_status::ready);
}

// Each callback brings the next, as when a peer keeps a window of messages in flight.
TEST_F(OneTbb, CallbacksDoNotPileUpOnAStackUnderALastingBacklog) {
  constexpr int window = 100;
  constexpr int count = 20'000;
  for (const int chunks : {0, 16}) {
    std::atomic<int> too_deep = 0;
    std::atomic<int> started = 0;
    std::latch finished(count + window);
    std::function<void()> step;
    onetbb::ArenaQueue queue(*arena);
    step = [&] {
      if (stack_in_use() > 1 << 20) ++too_deep;
      if (started++ < count && too_deep == 0) submit(queue, step);
      tbb::parallel_for(0, chunks, [](int) { std::this_thread::yield(); });
      finished.count_down();
    };
    for (int job = 0; job < window; ++job) submit(queue, step);
    while (!finished.try_wait() && too_deep == 0) std::this_thread::sleep_for(1ms);
    EXPECT_EQ(too_deep, 0) << chunks;
  }
}

// No stack has room for all of them.
TEST_F(OneTbb, TasksThatCallbacksSpawnLeaveHalfOfTheStack) {
  constexpr int count = 2000;
  tbb::task_arena alone(1, 0);
  tbb::task_group group;
  std::latch finished(count);
  onetbb::ArenaQueue queue(alone);
  const auto task = [&] {
    std::array<volatile char, 32 << 10> scratch{};
    expect_half_of_the_stack_but(4 * sizeof scratch);
    tbb::parallel_for(0, 4, [](int) { std::this_thread::sleep_for(20us); });
    finished.count_down(1 + scratch.back());
  };
  for (int job = 0; job < count; ++job) {
    submit(queue, [&] { group.run(task); });
    std::this_thread::sleep_for(20us);
  }
  finished.wait();
  alone.execute([&] { group.wait(); });
}

// Another thread ends their waits now and then. No stack has room for all of them.
TEST_F(OneTbb, CallbacksThatWaitLeaveHalfOfTheStack) {
  constexpr int count = 200;
  tbb::task_arena alone(1, 0);
  std::vector<tbb::task_handle> held;
  std::mutex mutex;
  std::latch finished(count);
  onetbb::ArenaQueue queue(alone);
  for (int job = 0; job < count; ++job) {
    submit(queue, [&] {
      std::array<volatile char, 64 << 10> scratch{};
      expect_half_of_the_stack_but(2 * sizeof scratch);
      tbb::task_group group;
      {
        const std::lock_guard lock(mutex);
        held.push_back(group.defer([] {}));
      }
      group.wait();
      finished.count_down(1 + scratch.back());
    });
  }
  while (!finished.try_wait()) {
    std::this_thread::sleep_for(20ms);
    const std::lock_guard lock(mutex);
    held.clear();
  }
}

TEST_F(OneTbb, OtherTasksGoOnUnderALastingBacklog) {
  tbb::task_arena alone(1, 0);
  std::atomic<bool> finished = false;
  std::function<void()> step;
  onetbb::ArenaQueue queue(alone);
  step = [&] {
    if (!finished) submit(queue, step);
  };
  alone.execute([&] {
    tbb::task_group group;
    for (int task = 0; task < 20; ++task) group.run([] { std::this_thread::sleep_for(1ms); });
    for (int job = 0; job < 10; ++job) submit(queue, step);
    group.wait();
  });
  finished = true;
}

TEST_F(OneTbb, CallbacksRunWhileAllThreadsButOneWaitInsideACallback) {
  tbb::task_arena small(2, 0);
  onetbb::ArenaQueue queue(small);
  run_and_wait(queue, [&] {
    for (int round = 0; round < 1000; ++round) {
      tbb::task_group group;
      tbb::task_handle held = group.defer([] {});
      submit(queue, [&] { tbb::task_handle(std::move(held)); });
      group.wait();
    }
  });
}

TEST_F(OneTbb, ACallbacksTaskMayRunUntilAnotherTellsItToStop) {
  tbb::task_arena alone(1, 0);
  onetbb::ArenaQueue queue(alone);
  tbb::task_group group;
  std::atomic<bool> stop = false;
  run_and_wait(queue, [&] {
    group.run([&] {
      submit(queue, [&] { stop = true; });
      while (!stop) tbb::parallel_for(0, 8, [](int) {});
    });
  });
  alone.execute([&] { group.wait(); });
}

TEST_F(OneTbb, NoCallbackRunsInsideTheIsolationOfTheThreadThatPushedIt) {
  const tbb::global_control only_the_caller(tbb::global_control::max_allowed_parallelism, 1);
  tbb::task_arena alone(1);
  bool is_isolated = true;
  onetbb::ArenaQueue queue(alone);
  alone.execute([&] {
    const std::thread::id caller = std::this_thread::get_id();
    tbb::this_task_arena::isolate([&] {
      submit(queue,
             [&, caller] { EXPECT_FALSE(caller == std::this_thread::get_id() && is_isolated); });
      tbb::parallel_for(0, 8, [](int) { std::this_thread::sleep_for(1ms); });
    });
    is_isolated = false;
  });
}

TEST_F(OneTbb, ACallbackRunsWhileEveryThreadHasTasksOfItsOwn) {
  std::atomic<bool> ran = false;
  std::atomic<int> steps = 0;
  tbb::task_group chains;
  const std::function<void()> step = [&] {
    if (++steps == 10'000) submit(node->ready_queue(), [&] { ran = true; });
    if (!ran) chains.run(step);
  };
  arena->execute([&] {
    for (int chain = 0; chain < 16; ++chain) chains.run(step);
    chains.wait();
  });
  EXPECT_TRUE(ran);
}

}  // namespace
}  // namespace landfall::test

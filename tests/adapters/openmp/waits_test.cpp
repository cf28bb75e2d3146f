// Callbacks that must run while threads of the team wait, sleep or are busy.

#include <future>

#include "fixture.hpp"
#include "landfall/ordered_queue.hpp"
#include "landfall/store.hpp"

namespace landfall::test {
namespace {

/// Each job comes just as the workers fall asleep.
TEST_P(OpenMpTeam, MissesNoWakeUp) {
  std::jthread pusher;
  run([&](const Finish& finish) {
    pusher = std::jthread([&] {
      for (int round = 0; round < 5000; ++round) {
        intact += block_on<int>([](auto answer) {
          submit(*queue, [answer = std::move(answer)]() mutable { answer(omp_get_level()); });
        });
      }
      finish({});
    });
  });
  EXPECT_EQ(intact, 5000);
}

void wait_for_a_later_callback() {
  block_on([](Callback then) {
    submit(*OpenMp::queue, [then = std::move(then)]() mutable { then({}); });
  });
}

TEST_F(OpenMp, ATaskMayWaitForACallbackAfterTheFinish) {
  const auto start = [&](const Finish& finish) {
    finish({});
    make_a_task([&] {
      for (; intact < 100; ++intact) wait_for_a_later_callback();
    });
  };
  queue->run(start, 4);
  EXPECT_EQ(intact, 100);
}

TEST_F(OpenMp, ACallbackThatBeganAfterTheFinishMayWaitForLaterOnes) {
  std::atomic<bool> has_started = false;
  const auto start = [&](const Finish& finish) {
    finish({});
    submit(*queue, [&] {
      has_started = true;
      std::this_thread::sleep_for(100ms);  // The hard case is a wait while the team is ending.
      for (; intact < 100; ++intact) wait_for_a_later_callback();
    });
    EXPECT_TRUE(comes_true([&] { return has_started.load(); }));
  };
  queue->run(start, 3);
  EXPECT_EQ(intact, 100);
}

TEST_P(OpenMpTeam, MoreCallbacksMayWaitThanItHasThreadsAndNoTwoShareANumber) {
  constexpr Tag count = 40;
  std::vector<std::atomic<int>> users(GetParam());
  const auto use_own_data = [&] {
    EXPECT_EQ(++users.at(omp_get_thread_num()), 1);
    std::this_thread::sleep_for(200us);
    --users.at(omp_get_thread_num());
  };
  run([&](const Finish& finish) {
    for (Tag job = 0; job < count; ++job) {
      submit(*queue, [&] {
        use_own_data();
        block_on_success([](Callback done) { node->drain(std::move(done)); });
        use_own_data();
        ++intact;
      });
    }
    submit(*queue, [finish] { finish({}); });
  });
  EXPECT_EQ(intact, count);
}

TEST_F(OpenMp, ABlockedCallbackHoldsUpNoOtherOfItsBatch) {
  std::promise<void> second_ran;
  const auto start = [&](const Finish& finish) {
    Batch batch(Job::from([&] {
      EXPECT_EQ(second_ran.get_future().wait_for(1min), std::future_status::ready);
      finish({});
    }));
    batch.push(Job::from([&] { second_ran.set_value(); }));
    queue->push(std::move(batch));
  };
  queue->run(start, 3);
}

TEST_P(OpenMpTeam, ACallbackThatRunsAtOnceEndsAFutureBeforeOrAfterTheFinish) {
  for (const bool is_finished : {false, true}) {
    run([&](const Finish& finish) {
      if (is_finished) finish({});
      std::promise<ErrorCode> later;
      std::future<ErrorCode> outcome = later.get_future();
      // The receive of the second round fails.
      channel.receive(peer, 0, std::span(inbox[0]).first(is_finished ? 1 : inbox[0].size()),
                      AtOnce([later = std::move(later)](const Completion& done) mutable {
                        later.set_value(done.error.code);
                      }));
      channel.send(peer, 0, outbox[0], [](const Completion&) {});
      EXPECT_EQ(outcome.get(), is_finished ? ErrorCode::too_large : ErrorCode::ok);
      finish({});
    });
  }
}

void use_once_landed(const Channel* channel, Tag tag, Block* block, std::atomic<Tag>* intact) {
  omp_event_handle_t landed{};
#pragma omp task detach(landed) depend(out : *block)
  channel->receive(1 - channel->rank(), tag, *block,
                   AtOnce([event = landed](const Completion&) { omp_fulfill_event(event); }));
#pragma omp task depend(in : *block)
  *intact += *block == block_for(tag) ? 1 : 0;
}

TEST_F(OpenMp, ACallbackThatRunsAtOnceFulfilsTheDetachedTasksOfTheOnlyWorker) {
  const auto start = [&](const Finish& finish) {
    for (Tag tag = 0; tag < 8; ++tag) {
      send_block(tag);
      submit(*queue, [&, tag] { use_once_landed(&channel, tag, &inbox[tag], &intact); });
    }
    finish({});
  };
  queue->run(start, 2);
  EXPECT_EQ(intact, 8);
}

void in_a_region(const Work& work) {
#pragma omp parallel num_threads(1)
  work();
}

TEST_F(OpenMp, ATaskMayWaitInARegionOfItsOwnAfterTheFinish) {
  std::atomic<bool> has_started = false;
  const Work wait = [&] {
    has_started = true;
    std::this_thread::sleep_for(
        100ms);  // The hard case is a wait after the dispatcher has stopped.
    for (; intact < 100; ++intact)
      block_on_success([](Callback done) { node->drain(std::move(done)); });
  };
  const auto start = [&](const Finish& finish) {
    finish({});
    submit(*queue, [&] { make_a_task([&] { in_a_region(wait); }); });
    EXPECT_TRUE(comes_true([&] { return has_started.load(); }));
  };
  queue->run(start, 3);
  EXPECT_EQ(intact, 100);
}

TEST_P(OpenMpTeam, TheTaskOfAnOrderedCallbackMayWaitForAGet) {
  OrderedQueue ordered(*queue);
  const Node alone = Node::join({}, ordered);
  const Store store(alone.channel(1));
  store.publish(1, outbox[1] = block_for(1), {});
  const Work get = [&] {
    const auto [done, block] = block_on<std::pair<Completion, Pinned>>(
        [&](auto then) { store.get(0, 1, std::move(then)); });
    intact += done.ok() && std::ranges::equal(block.as<std::uint64_t>(), block_for(1)) ? 1 : 0;
  };
  run([&](const Finish& finish) {
    alone.drain([&, finish](const Completion& done) {
      for (int task = 0; task < 20; ++task) make_a_task(get);
      finish(done);
    });
  });
  EXPECT_EQ(intact, 20);
}

TEST_F(OpenMp, ATeamOfOneRunsNoCallbackBesideASlowOne) {
  const auto start = [&](const Finish& finish) {
    submit(*queue, [&, finish] {
      ++intact;
      finish({});
    });
    std::this_thread::sleep_for(1300ms);
    EXPECT_EQ(intact, 0);
  };
  queue->run(start, 1);
}

}  // namespace
}  // namespace landfall::test

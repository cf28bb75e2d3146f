// Sends and receives among the tasks of a team.

#include <random>

#include "fixture.hpp"

namespace landfall::test {
namespace {

TEST_P(OpenMpTeam, ManyPendingReceivesCompleteAsTasksOfTheTeam) {
  std::atomic<Tag> in_the_team = 0;
  std::jthread sender;
  run([&](const Finish& finish) {
    for (Tag tag = 0; tag < many; ++tag) {
      receive_block(tag, [&, tag] {
        if (omp_get_level() == 1 && omp_get_num_threads() == GetParam()) ++in_the_team;
        make_a_task(check_of(tag));
      });
    }
    sender = std::jthread([&] {
      expect_many_pending();
      for (Tag tag = many; tag-- > 0;) send_block(tag);
      node->drain(finish);
    });
  });
  EXPECT_EQ(in_the_team, many);
  EXPECT_EQ(intact, many);
}

/// Consumers are deferred or not, tasks of tasks or not, and among more tasks than a runtime
/// queues.
TEST_P(OpenMpTeam, NoConsumerRunsBeforeItsLateBlock) {
  constexpr Tag count = 200;
  std::atomic<Tag> others = 0;
  std::jthread sender;
  run([&](const Finish& finish) {
    in_a_group([&] {
      for (Tag tag = 0; tag < count; ++tag) {
        const Work consume = [&, tag] { make_a_task(check_of(tag), (tag & 1) != 0); };
        const Work nest = [consume, tag] { make_a_task(consume, (tag & 2) != 0); };
        make_a_task([&, nest, tag] { receive_block(tag, nest); }, (tag & 4) != 0);
        for (int other = 0; other < 10; ++other) make_a_task([&] { ++others; });
      }
    });
    sender = std::jthread([&] {
      for (Tag tag = 0; tag < count; ++tag) {
        std::this_thread::sleep_for(500us);
        send_block(tag);
      }
      node->drain(finish);
    });
  });
  EXPECT_EQ(intact, count);
  EXPECT_EQ(others, 10 * count);
}

TEST_P(OpenMpTeam, StartsASendThatATaskCreated) {
  run([&](const Finish& finish) {
    receive_block(0, [&] {
      check_of(0)();
      finish({});
    });
    make_a_task([&] { make_a_task([&] { send_block(0); }); });
  });
  block_on_success([](Callback done) { node->drain(std::move(done)); });
  EXPECT_EQ(intact, 1);
}

void fill_then_send(const Channel* channel, Tag tag, Block* block) {
#pragma omp task depend(out : *block)
  *block = block_for(tag);
#pragma omp task depend(inout : *block)
  channel->send(1 - channel->rank(), tag, *block, {});
}

TEST_P(OpenMpTeam, StartsASendThatBecomesReadyDuringAWait) {
  run_in_steps(200, [&](Tag tag) { fill_then_send(&channel, tag, &outbox[tag]); });
}

void consume_then_wait_in_a_group(const Block* block, std::uint64_t* sum) {
#pragma omp task depend(out : *sum)
  *sum = block->back();
#pragma omp taskgroup
#pragma omp task depend(inout : *sum)
  ++*sum;
}

TEST_P(OpenMpTeam, EndsAGroupThatWaitsForAnEarlierConsumer) {
  std::uint64_t sum = 0;
  run_and_drain([&] {
    receive_block(0, [&] {
      consume_then_wait_in_a_group(inbox.data(), &sum);
      intact += sum == block_for(0).back() + 1 ? 1 : 0;
    });
    send_block(0);
  });
  EXPECT_EQ(intact, 1);
}

TEST_P(OpenMpTeam, FollowsARandomProgramWhoseReceivesAreNotAllDeferred) {
  Tag receives = 0;
  run_and_drain([&] {
    std::minstd_rand random(1);  // Both ranks draw the same.
    for (Tag tag = 0; tag < 5000; ++tag) {
      const bool is_deferred = random() % 2 == 0;
      if (random() % 2 == peer) {
        make_a_task([&, tag] { receive_block(tag, check_of(tag)); }, is_deferred);
        ++receives;
      } else {
        make_a_task([&, tag] { send_block(tag); });
      }
    }
  });
  EXPECT_EQ(intact, receives);
}

TEST_P(OpenMpTeam, RunsAThousandSubtasksForEachBlockWhileOthersArrive) {
  constexpr Tag count = 640;
  run_and_drain([&] {
    for (Tag tag = 0; tag < count; ++tag) {
      receive_block(tag, [&, tag] {
        std::atomic<int> parts = 0;
        for (int part = 0; part < 1000; ++part) make_a_task([&] { ++parts; });
#pragma omp taskwait
        if (parts == 1000) check_of(tag)();
      });
      make_a_task([&, tag] { send_block(tag); });
    }
  });
  EXPECT_EQ(intact, count);
}

std::uint64_t sum_in_tasks(const Block* block) {
  std::uint64_t sum = 0;
#pragma omp taskgroup task_reduction(+ : sum)
  for (const std::uint64_t value : *block) {
#pragma omp task in_reduction(+ : sum) firstprivate(value)
    sum += value;
  }
  return sum;
}

TEST_P(OpenMpTeam, ACallbackMayReduceOverTasks) {
  std::uint64_t sum = 0;
  run_and_drain([&] {
    receive_block(0, [&] { sum = sum_in_tasks(inbox.data()); });
    send_block(0);
  });
  EXPECT_EQ(sum, 31 * 32 / 2);
}

}  // namespace
}  // namespace landfall::test

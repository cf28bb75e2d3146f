#pragma once

#include "../two_ranks.hpp"
#include "landfall/adapters/openmp.hpp"

namespace landfall::test {

using namespace std::chrono_literals;
using openmp::Finish;
using Work = std::function<void()>;

inline void submit(ReadyQueue& queue, Function<void()> function) {
  queue.push(Batch(Job::from(std::move(function))));
}

inline void make_a_task(Function<void()> work, bool is_deferred = true) {
  Job* const job = Job::from(std::move(work));
#pragma omp task firstprivate(job) if (is_deferred)
  job->run();
}

inline void in_a_group(const Work& work) {
#pragma omp taskgroup
  work();
}

class OpenMp : public TwoRanks {
 public:
  static inline openmp::TeamQueue* queue = nullptr;

 protected:
  void send_block(Tag tag) { channel.send(peer, tag, outbox[tag] = block_for(tag), {}); }

  /// `then` runs in the callback.
  void receive_block(Tag tag, Work then) {
    channel.receive(peer, tag, inbox[tag], [then = std::move(then)](const Completion& done) {
      ASSERT_TRUE(done.ok()) << done.error.message;
      then();
    });
  }

  Work check_of(Tag tag) {
    return [this, tag] { intact += inbox[tag] == block_for(tag) ? 1 : 0; };
  }
};

class OpenMpTeam : public OpenMp, public testing::WithParamInterface<int> {
 protected:
  static void run(Function<void(const Finish&)> start) {
    EXPECT_EQ(queue->run(std::move(start), GetParam()).error.message, "");
  }

  /// Ends when all that `post` and its tasks have posted is complete.
  static void run_and_drain(const Work& post) {
    run([&](const Finish& finish) {
      in_a_group(post);
      node->drain(finish);
    });
  }

  /// Each step begins in the callback of the block that the peer's last step sent.
  void run_in_steps(Tag steps, const std::function<void(Tag)>& send_from_tasks) {
    std::function<void(Tag)> step;
    run([&](const Finish& finish) {
      step = [&](Tag tag) {
        if (tag == steps) return node->drain(finish);
        in_a_group([&] { send_from_tasks(tag); });
        receive_block(tag, [&, tag] {
          check_of(tag)();
          step(tag + 1);
        });
      };
      step(0);
    });
    EXPECT_EQ(intact, steps);
  }
};

}  // namespace landfall::test

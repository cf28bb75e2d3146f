// How long a callback's closure lives.

#include <future>

#include "fixture.hpp"
#include "landfall/ordered_queue.hpp"

namespace landfall::test {
namespace {

TEST_P(OpenMpTeam, ACallbacksTasksMayUseWhatItCaptured) {
  constexpr Tag count = 100;
  static std::atomic<Tag> sum;
  sum = 0;
  run_and_drain([&] {
    for (Tag tag = 0; tag < count; ++tag) {
      channel.receive(peer, tag, inbox[tag], [tag](const Completion&) {
#pragma omp task
        {
          std::this_thread::sleep_for(200us);
          sum += tag * tag;
        }
      });
      send_block(tag);
    }
  });
  EXPECT_EQ(sum, (count - 1) * count * (2 * count - 1) / 6);
}

/// Makes a task that depends on `*event`, and that only then reads `*capture`.
void use_after_an_event(omp_event_handle_t* event, const std::shared_ptr<Tag>* capture,
                        std::atomic<Tag>* sum) {
  omp_event_handle_t own{};
#pragma omp task detach(own) depend(out : *event)
  std::this_thread::yield();
  *event = own;
#pragma omp task depend(in : *event)
  *sum += **capture;
}

TEST_F(OpenMp, TasksThatAwaitLaterCallbacksHoldNoThreadAndKeepTheirClosures) {
  if (!openmp::detail::tasks_use_closures) GTEST_SKIP() << "Clang's tasks copy their captures";
  OrderedQueue ordered(*queue);
  for (ReadyQueue* const used : std::array<ReadyQueue*, 2>{queue, &ordered}) {
    std::array<omp_event_handle_t, 20> events{};
    std::atomic<std::size_t> made = 0;
    std::atomic<Tag> sum = 0;
    const auto start = [&](const Finish& finish) {
      // The region ends only if the last closure is destroyed while it is open.
      const std::shared_ptr<Tag> three(new Tag(3), [&, finish](const Tag* value) {
        delete value;
        EXPECT_EQ(sum, 3 * events.size());
        finish({});
      });
      for (omp_event_handle_t& event : events) {
        submit(*used, [&, three] {
          use_after_an_event(&event, &three, &sum);
          if (++made == events.size())
            submit(*used, [&] { std::ranges::for_each(events, omp_fulfill_event); });
        });
      }
    };
    queue->run(start, 3);
  }
}

TEST_F(OpenMp, AClosureWithoutTasksEndsBeforeTheNextOrderedCallback) {
  OrderedQueue ordered(*queue);
  std::promise<void> last_ran;
  const auto capture = std::make_shared<int>();
  const auto start = [&](const Finish& finish) {
    Batch batch(Job::from([&] { make_a_task([&] { last_ran.get_future().wait(); }); }));
    batch.push(Job::from([capture] {}));
    batch.push(Job::from([&, finish] {
      EXPECT_EQ(capture.use_count(), 1);
      last_ran.set_value();
      finish({});
    }));
    ordered.push(std::move(batch));
  };
  queue->run(start, 3);
}

}  // namespace
}  // namespace landfall::test

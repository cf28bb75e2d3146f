#pragma once

#include "landfall/block_on.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall::test {

inline void submit(ReadyQueue& queue, Function<void()> function) {
  queue.push(Batch(Job::from(std::move(function))));
}

inline void run_and_wait(ReadyQueue& queue, Function<void()> function) {
  block_on<bool>([&](auto answer) {
    submit(queue, [&, answer = std::move(answer)]() mutable {
      function();
      answer(true);
    });
  });
}

}  // namespace landfall::test

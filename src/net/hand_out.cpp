#include "net/hand_out.hpp"

#include "protocol/base/operation.hpp"

namespace landfall::net {

void hand_out(Batch jobs, ReadyQueue& queue) {
  Batch for_workers;
  const auto flush = [&] {
    if (!for_workers.empty()) queue.push(std::move(for_workers));
  };
  while (Job* const job = jobs.pop()) {
    const std::thread::id sleeper = job->sleeper();
    if (sleeper == std::thread::id()) {
      for_workers.push(job);
      continue;
    }
    if (sleeper == protocol::Operation::nobody()) {
      job->run();
      continue;
    }
    flush();
    // With one worker, a program that has waited for a drain may read what earlier callbacks wrote.
    const bool takes_its_turn = sleeper != detail::any_sleeper() &&
                                sleeper != detail::no_sleeper() &&
                                queue.owes_callbacks_in_order() && !queue.has_worker(sleeper);
    takes_its_turn ? for_workers.push(job) : job->run();
  }
  flush();
}

}  // namespace landfall::net

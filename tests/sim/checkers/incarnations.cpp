#include <algorithm>

#include "tests/sim/checkers/checkers.hpp"

namespace landfall::sim {
namespace {

bool is_behind_a_fence(const History& history, const Record& receive, const Life& replacement) {
  return std::ranges::any_of(history.fences, [&](const Fence& fence) {
    return fence.survivor == receive.life && fence.replacement == &replacement &&
           fence.at < receive.done;
  });
}

/// A process that had been replaced itself is no rank of the job, and nobody called it.
bool is_too_late(const History& history, const Record& receive, const Life& replacement) {
  return replacement.joined < receive.done &&
         !history.is_superseded(*receive.life, replacement.joined);
}

}  // namespace

void check_incarnations(const History& history, Verdict& verdict) {
  for (const Record& receive : history.records) {
    if (!receive.is_receive() || !receive.succeeded() || receive.message == nullptr) continue;
    const Life& sender = *receive.message->life;
    for (auto next = history.first_replacement(); next != history.lives.end(); ++next) {
      const Life& replacement = *next;
      if (replacement.rank != sender.rank || replacement.generation <= sender.generation) continue;
      verdict.require(!is_behind_a_fence(history, receive, replacement), "old_incarnation", receive,
                      "took a message from behind a fence");
      verdict.require(!is_too_late(history, receive, replacement), "old_incarnation", receive,
                      "took a message from an old process after its replacement had joined");
    }
  }
}

}  // namespace landfall::sim

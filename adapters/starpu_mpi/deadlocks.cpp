#include "deadlocks.hpp"

#include <set>

#include "landfall/block_on.hpp"
#include "mpi_progress.hpp"

namespace landfall::starpu_mpi {
namespace {

constexpr Tag question = 0;
constexpr Tag answer = 1;

}  // namespace

// A question or an answer fails only if its rank has left or is lost, which the runtime hears of.
void Deadlocks::serve(const Channel& channel) {
  channel_ = channel;
  channel.subscribe(question, {}, [this](Message asked) {
    const auto ranks = std::make_shared<std::vector<Rank>>(awaited());
    channel_->send(asked.source(), answer, *ranks, [ranks](const Completion&) {});
  });
}

std::vector<Rank> Deadlocks::ask(Rank rank) {
  std::vector<Rank> ranks(channel_->size());
  channel_->send(rank, question, {}, [](const Completion&) {});
  const Completion done =
      block_on([&](Callback then) { channel_->receive(rank, answer, ranks, std::move(then)); });
  ranks.resize(done.ok() ? done.size / sizeof(Rank) : 0);
  return ranks;
}

void Deadlocks::look() {
  const std::uint64_t now = idle_at();
  stuck_at_ = std::exchange(last_idle_at_, now) == now ? now : never;
  if (stuck_at_ == never || !receiver_.lacks_budget()) return;

  std::vector<Rank> unasked{channel_->rank()};
  std::set<Rank> seen{channel_->rank()};
  while (!unasked.empty()) {
    const std::vector<Rank> next = ask(unasked.back());
    unasked.pop_back();
    if (next.empty()) return;
    for (const Rank rank : next) {
      if (seen.insert(rank).second) unasked.push_back(rank);
    }
  }
  if (idle_at() == now) receiver_.raise_budget();
}

std::uint64_t Deadlocks::idle_at() {
  const Transfers::Counts counts = transfers_.counts();
  // Without a pending transfer, StarPU may have shut down. Running tasks count as ready.
  const bool is_idle = counts.pending == 0
                           ? barriers_.are_pending()
                           : counts.pending == counts.resting + counts.unready &&
                                 ProgramWaits::anywhere() && starpu_task_nready() == 0;
  return is_idle ? counts.changes : never;
}

std::vector<Rank> Deadlocks::awaited() {
  if (const std::uint64_t since = stuck_at_; since == never || idle_at() != since) return {};
  std::set<Rank> ranks;
  for (const auto& some : {transfers_.awaited_peers(), barriers_.awaited_members()})
    ranks.insert(some.begin(), some.end());
  return {ranks.begin(), ranks.end()};
}

}  // namespace landfall::starpu_mpi

#include "deadlocks.hpp"

#include <algorithm>
#include <set>

#include "landfall/block_on.hpp"
#include "mpi_progress.hpp"

namespace landfall::starpu_mpi {
namespace {

constexpr Tag question = 0;
constexpr Tag answer = 1;
constexpr Tag demand = 2;

// The bits of an answer's header.
constexpr unsigned sure = 1;
constexpr unsigned lacking = 2;

constexpr int looks_until_presumed_stuck = 16;

}  // namespace

// A question or an answer fails only if its rank has left or is lost, which the runtime hears of.
void Deadlocks::serve(const Channel& channel) {
  channel_ = channel;
  channel.subscribe(question, {}, [this](Message asked) {
    const auto wait = std::make_shared<Wait>(own_wait());
    channel_->send(asked.source(), answer, wait->ranks, [wait](const Completion&) {},
                   {.header = (wait->is_sure ? sure : 0) | (wait->lacks_budget ? lacking : 0)});
  });
  channel.subscribe(demand, {}, [this](Message) { is_demanded_ = true; });
}

Deadlocks::Wait Deadlocks::ask(Rank rank) {
  std::vector<Rank> ranks(channel_->size());
  channel_->send(rank, question, {}, [](const Completion&) {});
  const Completion done =
      block_on([&](Callback then) { channel_->receive(rank, answer, ranks, std::move(then)); });
  ranks.resize(done.ok() ? done.size / sizeof(Rank) : 0);
  return {std::move(ranks), (done.header & sure) != 0, (done.header & lacking) != 0};
}

void Deadlocks::look() {
  // Here, so that the demands of many senders count as one.
  if (is_demanded_.exchange(false)) receiver_.raise_budget(/*is_sure=*/false);

  const std::uint64_t now = idle_at();
  const bool is_idle = std::exchange(last_idle_at_, now) == now && now != never;
  const bool is_waiting = program_waits();
  const bool has_waited = std::exchange(was_waiting_, is_waiting) && is_waiting;
  idle_looks_ = is_idle ? idle_looks_ + 1 : 0;
  is_presumed_stuck_ = idle_looks_ >= looks_until_presumed_stuck;
  stuck_at_ = is_idle && (has_waited || is_presumed_stuck_) ? now : never;
  if (stuck_at_ == never) return;
  demand_room_outside_the_barriers();
  if (!receiver_.lacks_budget() && !barriers_.wait_for_outsiders()) return;

  bool is_sure = true;
  bool any_lacks_budget = false;
  std::vector<Rank> unasked{channel_->rank()};
  std::set<Rank> seen{channel_->rank()};
  while (!unasked.empty()) {
    const Wait next = ask(unasked.back());
    unasked.pop_back();
    if (next.ranks.empty()) return;
    is_sure = is_sure && next.is_sure;
    any_lacks_budget = any_lacks_budget || next.lacks_budget;
    for (const Rank rank : next.ranks) {
      if (seen.insert(rank).second) unasked.push_back(rank);
    }
  }
  if (idle_at() != now) return;
  receiver_.raise_budget(is_sure);
  if (is_sure && !any_lacks_budget) barriers_.give_up_on_outsiders();
}

void Deadlocks::demand_room_outside_the_barriers() {
  const std::vector<Rank> members = barriers_.awaited_members();
  if (members.empty() || !Barriers::wait_for_work) return;
  for (const Rank peer : transfers_.full_peers()) {
    if (std::ranges::count(members, peer) == 0)
      channel_->send(peer, demand, {}, [](const Completion&) {});
  }
}

// A stand-in's barrier is pending while the program is in `MPI_Barrier`.
bool Deadlocks::program_waits() { return ProgramWaits::anywhere() || barriers_.are_pending(); }

std::uint64_t Deadlocks::idle_at() {
  const Transfers::Counts counts = transfers_.counts();
  // Without a pending transfer, StarPU may have shut down. Running tasks count as ready.
  const bool is_idle = counts.pending == 0 ? barriers_.are_pending()
                                           : counts.pending == counts.resting + counts.unready &&
                                                 starpu_task_nready() == 0;
  return is_idle ? counts.changes : never;
}

Deadlocks::Wait Deadlocks::own_wait() {
  if (const std::uint64_t since = stuck_at_; since == never || idle_at() != since) return {};
  const bool is_sure = program_waits();
  if (!is_sure && !is_presumed_stuck_) return {};
  std::set<Rank> ranks;
  for (const auto& some : {transfers_.awaited_peers(), barriers_.awaited_members()})
    ranks.insert(some.begin(), some.end());
  return {{ranks.begin(), ranks.end()}, is_sure, receiver_.lacks_budget()};
}

}  // namespace landfall::starpu_mpi

#include "deadlocks.hpp"

#include <algorithm>
#include <set>

#include "landfall/block_on.hpp"
#include "mpi_progress.hpp"
#include "mpi_waits.hpp"

namespace landfall::starpu_mpi {
namespace {

constexpr Tag question = 0;
constexpr Tag answer = 1;
constexpr Tag demand = 2;

// The bits of an answer's header.
constexpr unsigned sure = 1;
constexpr unsigned lacking = 2;
constexpr unsigned in_mpi = 4;

constexpr int looks_until_presumed_stuck = 16;

}  // namespace

// A question or an answer fails only if its rank has left or is lost, which the runtime hears of.
void Deadlocks::serve(const Channel& channel) {
  channel_ = channel;
  channel.subscribe(question, {}, [this](Message asked) {
    const auto wait = std::make_shared<Wait>(own_wait());
    channel_->send(asked.source(), answer, wait->ranks, [wait](const Completion&) {},
                   {.header = (wait->is_sure ? sure : 0) | (wait->lacks_budget ? lacking : 0) |
                              (wait->is_in_mpi ? in_mpi : 0)});
  });
  channel.subscribe(demand, {}, [this](Message) { is_demanded_ = true; });
}

const Deadlocks::Wait& Deadlocks::ask(Rank rank) {
  if (const auto known = answers_.find(rank); known != answers_.end()) return known->second;
  std::vector<Rank> ranks(channel_->size());
  channel_->send(rank, question, {}, [](const Completion&) {});
  const Completion done =
      block_on([&](Callback then) { channel_->receive(rank, answer, ranks, std::move(then)); });
  ranks.resize(done.ok() ? done.size / sizeof(Rank) : 0);
  ranks.shrink_to_fit();
  return answers_[rank] = {std::move(ranks), (done.header & sure) != 0,
                           (done.header & lacking) != 0, (done.header & in_mpi) != 0};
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
  const MpiStand stand = idle_in_mpi_at();
  stuck_mpi_wait_ = std::exchange(last_mpi_stand_, stand) == stand && stand ? stand->first : never;
  const bool has_raised = stuck_at_ != never && search_among_awaited_ranks();
  if (!has_raised && (stuck_at_ != never || stuck_mpi_wait_ != never)) search_among_all_ranks();
  answers_.clear();
}

bool Deadlocks::search_among_awaited_ranks() {
  demand_room_outside_the_barriers();
  const bool lacks_budget = receiver_.lacks_budget();
  if (!lacks_budget && !barriers_.wait_for_outsiders()) return false;

  bool is_sure = true;
  bool any_lacks_budget = false;
  std::vector<Rank> unasked{channel_->rank()};
  std::set<Rank> seen{channel_->rank()};
  while (!unasked.empty()) {
    const Wait next = ask(unasked.back());
    unasked.pop_back();
    if (next.ranks.empty()) return false;
    is_sure = is_sure && next.is_sure;
    any_lacks_budget = any_lacks_budget || next.lacks_budget;
    for (const Rank rank : next.ranks) {
      if (seen.insert(rank).second) unasked.push_back(rank);
    }
  }
  if (idle_at() != stuck_at_) return false;
  receiver_.raise_budget(is_sure);
  if (is_sure && !any_lacks_budget) barriers_.give_up_on_outsiders();
  return lacks_budget;
}

// Those calls of MPI may only be slow. So this neither fails a rank for its budget, nor ends a wait
// that a program can count on.
void Deadlocks::search_among_all_ranks() {
  const bool lacks_budget = receiver_.lacks_budget();
  if (!lacks_budget && !barriers_.wait_out_of_caution()) return;
  const std::uint64_t changes = transfers_.counts().changes;
  bool any_is_in_mpi = false;
  for (Rank step = 0; step < channel_->size(); ++step) {
    const Wait& next = ask((channel_->rank() + step) % channel_->size());
    if (!next.is_in_mpi && next.ranks.empty()) return;
    if (!lacks_budget && (next.lacks_budget || !(next.is_in_mpi || next.is_sure))) return;
    any_is_in_mpi = any_is_in_mpi || next.is_in_mpi;
  }
  if (!any_is_in_mpi || transfers_.counts().changes != changes) return;
  lacks_budget ? receiver_.raise_budget(/*is_sure=*/false) : barriers_.give_up_on_outsiders();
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

Deadlocks::MpiStand Deadlocks::idle_in_mpi_at() {
  MpiStand stand;
  MpiWait::if_in_one([&](std::uint64_t wait) {
    const Transfers::Counts counts = transfers_.counts();
    if (counts.pending == counts.resting + counts.unready && !has_tasks())
      stand.emplace(wait, counts.changes);
  });
  return stand;
}

bool Deadlocks::is_stuck_in_mpi() {
  const MpiStand stand = idle_in_mpi_at();
  return stand && stand->first == stuck_mpi_wait_;
}

Deadlocks::Wait Deadlocks::own_wait() {
  Wait wait{.lacks_budget = receiver_.lacks_budget(), .is_in_mpi = is_stuck_in_mpi()};
  if (const std::uint64_t since = stuck_at_; since == never || idle_at() != since) return wait;
  wait.is_sure = program_waits();
  if (!wait.is_sure && !is_presumed_stuck_) return wait;
  std::set<Rank> ranks;
  for (const auto& some : {transfers_.awaited_peers(), barriers_.awaited_members()})
    ranks.insert(some.begin(), some.end());
  wait.ranks.assign(ranks.begin(), ranks.end());
  return wait;
}

}  // namespace landfall::starpu_mpi

#include "membership/witness.hpp"

#include <algorithm>

#include "bootstrap/failure.hpp"
#include "bootstrap/join/joiner.hpp"
#include "bootstrap/text.hpp"
#include "membership/roll_call.hpp"

namespace landfall::membership {

using namespace std::chrono_literals;

void check_against_witness(Log& log, const Job& job, const wire::Letter& answer) {
  if (log.storage().names_a_keeper()) return;
  const Rank witness = answer.greeting.sender.rank;
  if (answer.greeting.is_retry != 0) {
    throw KeeperUnreachable(fmt::format(
        "the job folder is an old copy: it names no keeper, but rank {} has had one. Use the job's "
        "own folder, or run `landfall keeper` on this one, which gets the log from the ranks",
        witness));
  }
  log.refresh();
  for (const wire::Standing& standing : answer.enclosed<wire::Standing>()) {
    const wire::Member& known = standing.member;
    if (known.rank >= job.size() || known.generation <= job.roster()[known.rank].generation)
      continue;
    bootstrap::give_up(
        "the job folder is an old copy: rank {} knows that rank {} was given to a newer process, "
        "and the log here does not. Use the job's own folder",
        witness, known.rank);
  }
}

void require_a_witness(bootstrap::RpcLoop& rpc, Log& log, const Job& job, const Roster& going) {
  if (going.empty() || log.storage().names_a_keeper()) return;
  std::set<Rank> staying;
  for (const wire::Member& holder : job.holders()) staying.insert(holder.rank);
  for (const wire::Member& process : going) staying.erase(process.rank);

  std::optional<wire::Letter> answer;
  const auto is_open = [&] { return !answer && !staying.empty(); };
  for (const auto end = Clock::now() + 5s; is_open() && Clock::now() < end;) {
    for (const wire::Member& holder : job.holders()) {
      wire::Letter question = make_fence(job.founders().front(), holder.rank, job.size(), {});
      question.greeting.is_retry = static_cast<std::uint8_t>(wire::FenceRequest::question);
      const auto take = [&, holder](const bootstrap::Outcome& outcome) {
        if (outcome.message.greeting.sender.life != holder.life) return;
        if (outcome.is(wire::Verdict::accepted) || outcome.is(wire::Verdict::joining))
          answer = outcome.message;
        if (outcome.is(wire::Verdict::left)) staying.erase(holder.rank);
      };
      rpc.call_member(holder, std::move(question), bootstrap::call_timeout, take);
    }
    while (is_open() && rpc.has_calls()) rpc.wait(Clock::now() + 50ms);
    rpc.abandon_calls();
    if (is_open()) rpc.wait_for(250ms);
  }
  if (answer) return check_against_witness(log, job, *answer);
  if (staying.empty()) return;
  bootstrap::give_up(
      "no running rank answers, so the job folder may be an old copy, and its log was not changed. "
      "Run this on a host that reaches {}",
      bootstrap::name_ranks(std::vector(staying.begin(), staying.end())));
}

}  // namespace landfall::membership

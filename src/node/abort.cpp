#include "node/abort.hpp"

#include <unistd.h>

#include <cstdio>
#include <future>

#include "bootstrap/background.hpp"
#include "bootstrap/notes.hpp"
#include "landfall/node.hpp"
#include "membership/abort.hpp"
#include "node/core.hpp"
#include "node/keeper_relays.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;
using membership::Roster;

// The calls to the ranks begin within a second. The log's time includes the engine's.
constexpr auto time_for_the_engine = 300ms;
constexpr auto time_for_the_log = 800ms;
constexpr auto time_for_calls = 500ms;

std::atomic<bool> is_aborting = false;

struct Ruling {
  int status;
  bool is_first = true;  ///< As far as this process can tell.
  bool is_a_rank = true;
};

/// The entry must come before any exit, or the launcher would restart that rank.
Ruling ask_the_log(const detail::ViewAgent& agent, membership::Relays relays, int status,
                   std::string_view cause, Clock::time_point end) try {
  if (!membership::has_log(agent.job)) return {status};
  const auto enter = [job = agent.job, secret = agent.secret, self = agent.self, status,
                      cause = std::string(cause), relays = std::move(relays),
                      uses_views = agent.has_reported()] {
    membership::Log log(membership::storage_of(
        job, secret, [&] { return relays; }, uses_views));
    if (membership::enter_abort(log, self, status, cause)) return Ruling{status};
    if (log.abort()) return Ruling{static_cast<int>(log.abort()->number), /*is_first=*/false};
    return Ruling{.status = status, .is_a_rank = false};
  };
  std::future<Ruling> ruling = bootstrap::in_background(
      "abort the job", std::chrono::ceil<std::chrono::milliseconds>(end - Clock::now()), enter);
  return ruling.wait_for(0s) == std::future_status::ready ? ruling.get() : Ruling{status};
} catch (const std::exception&) {
  return {status};
}

struct Others {
  Roster roster{};
  membership::Relays relays{};
};

/// Empty if the control thread is held up. The keeper then tells the ranks.
Others others_of(detail::Core& core) try {
  std::packaged_task<Others(protocol::Engine&)> question([](protocol::Engine& engine) {
    Others others{.relays = detail::relays_to_keeper(engine)};
    for (Rank rank = 0; rank < engine.size(); ++rank)
      others.roster.push_back(engine.peers().member_of(rank));
    return others;
  });
  std::future<Others> answer = question.get_future();
  if (core.loop.is_own_thread()) {
    core.loop.run_in_last_turn([&](protocol::Engine& engine) { question(engine); });
  } else {
    core.command(std::move(question));
  }
  return answer.wait_for(time_for_the_engine) == std::future_status::ready ? answer.get()
                                                                           : Others{};
} catch (const std::exception&) {
  return {};
}

void tell_the_ranks(detail::Core& core, const Roster& roster, int status) try {
  bootstrap::RpcLoop rpc(core.views.secret);
  membership::call_to_abort(rpc, core.views.self, roster, status);
  const Clock::time_point end = Clock::now() + time_for_calls;
  while (rpc.has_calls() && Clock::now() < end) rpc.wait(end);
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): they will lose this rank.
}

}  // namespace

void detail::exit_now(int status) {
  bootstrap::note_failure(status);
  // Unlike fflush, this does not wait for a thread that is blocked in reading a stream.
  fcloseall();  // NOLINT(concurrency-mt-unsafe): it is what `exit` does
  std::_Exit(status);
}

void detail::exit_for_abort(int status) {
  if (is_aborting.exchange(true)) return;
  bootstrap::leave_note(bootstrap::Note::aborted);
  exit_now(status);
}

void Node::abort(int code, std::string_view cause) const {
  while (is_aborting.exchange(true)) ::pause();
  const Clock::time_point end = Clock::now() + time_for_the_log;
  const Others others = others_of(*core_);
  const Ruling ruling =
      ask_the_log(core_->views, others.relays, membership::abort_status(code), cause, end);
  if (ruling.is_first) {
    std::fprintf(stderr, "landfall[%u]: %s: %.*s\n", rank(),
                 ruling.is_a_rank ? "aborting the job" : "this process, no longer a rank, exits",
                 static_cast<int>(cause.size()), cause.data());
  }
  if (ruling.is_a_rank) bootstrap::leave_note(bootstrap::Note::aborted);
  // If all ranks abort at once, all would otherwise call all.
  if (ruling.is_first && ruling.is_a_rank) tell_the_ranks(*core_, others.roster, ruling.status);
  detail::exit_now(ruling.status);
}

}  // namespace landfall

#include "launch/pool/pool_request.hpp"

#include <thread>

#include "bootstrap/secret.hpp"
#include "launch/link/agent_setup.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto pause = 20ms;
/// The supervisor's answer at the deadline, which gives the cause, may be a takeover late.
constexpr auto time_for_the_cause = 5s;
/// A job that has not answered by then has most likely ended.
constexpr auto time_for_a_hiccup = 10s;

/// Empty if that supervisor has gone or is silent.
std::optional<PoolAnswer> ask_once(Carrier& supervisor, const PoolRequest& request) {
  supervisor.send({.kind = Message::Kind::request, .text = wire::pack(request)});
  std::optional<PoolAnswer> answer;
  for (const auto end = Clock::now() + longest_lull;
       !answer && !supervisor.is_closed() && Clock::now() < end;) {
    std::this_thread::sleep_for(pause);
    supervisor.work([&](const Message& reply) { answer = wire::unpack<PoolAnswer>(reply.text); });
  }
  return answer;
}

}  // namespace

PoolAnswer ask_pool(PoolRequest request, const std::function<std::optional<Carrier>()>& call) {
  request.id = bootstrap::random_value<std::uint64_t>() | 1;
  const Clock::time_point deadline = Clock::now() + request.within_ms * 1ms;
  // An agent that enlists has a patience of its own.
  const Clock::time_point last_call = request.kind == PoolRequest::Kind::enlist
                                          ? Clock::time_point{}
                                          : std::min(deadline, Clock::now() + time_for_a_hiccup);
  std::optional<Carrier> supervisor;
  while (!(supervisor = call()) && Clock::now() < last_call)
    std::this_thread::sleep_for(10 * pause);
  if (!supervisor) throw std::runtime_error("no supervisor of that job answers");
  while (Clock::now() < deadline + time_for_the_cause) {
    request.within_ms = std::max<std::int64_t>((deadline - Clock::now()) / 1ms, 0);
    const auto answer = supervisor ? ask_once(*supervisor, request) : std::nullopt;
    if (answer && answer->state == PoolAnswer::State::failed)
      throw std::runtime_error(answer->text);
    if (answer && answer->state == PoolAnswer::State::done) return *answer;
    if (answer) continue;
    std::this_thread::sleep_for(pause);
    supervisor = call();
  }
  throw std::runtime_error(
      "the job's supervisor has stopped answering, so the outcome is unknown; the job may have "
      "ended");
}

}  // namespace landfall::launch

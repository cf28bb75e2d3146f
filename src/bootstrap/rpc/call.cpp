#include "bootstrap/rpc/call.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <iterator>
#include <utility>

#include "bootstrap/failure.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/secret.hpp"
#include "os/socket.hpp"

namespace landfall::bootstrap {

using namespace std::chrono_literals;

/// A relay's own link may be dead too, and an abort has no time to wait that out.
constexpr auto relay_delay = 25ms;
constexpr auto redial_pause = 20ms;
// A rank drops inbound connections when it leaves `join`, and when it has too many.
constexpr unsigned most_hang_ups = 4;

namespace {

Outcome too_busy(wire::Endpoint remote) {
  return {Result::silent, to_string(remote) + ": it is too busy to answer", {}, {}, remote};
}

/// Any running rank can give the roster. A replacement's own hosts file may put them at each
/// other's ports.
bool is_from_right_rank(const wire::Greeting& question, const wire::Greeting& answer) {
  const bool gives_roster =
      question.purpose == wire::Purpose::join && answer.verdict == wire::Verdict::running;
  return answer.job_size == question.job_size &&
         (gives_roster || answer.sender.rank == question.target_rank);
}

using AddressHalves = std::array<std::uint64_t, 2>;

}  // namespace

Address dialled_address(const wire::Greeting& greeting) {
  return std::bit_cast<Address>(AddressHalves{greeting.target_life, greeting.session});
}

Call::Call(const Endpoints& endpoints, Letter message, Clock::duration timeout, CallHandler handler,
           std::vector<Bypass> bypasses)
    : untried_(endpoints.begin(), endpoints.end()),
      bypasses_(std::move(bypasses)),
      has_relays_(
          std::ranges::any_of(bypasses_, [](auto& each) { return each.relay.has_value(); })),
      request_(std::move(message)),
      timeout_(timeout),
      handler_(std::move(handler)) {}

bool Call::update(const wire::Secret& secret, Clock::time_point now) {
  if (deadline_ == Clock::time_point{}) deadline_ = now + timeout_;
  for (const Connection& connection : connections_) {
    // A late answer still counts, so on a slow path each step of the handshake has the whole time.
    if (connection.state() == Connection::State::open &&
        connection.advanced_at() - connection.opened_at() > attempt_delay)
      deadline_ = std::max(deadline_, connection.advanced_at() + timeout_);
  }
  const bool is_late = now >= deadline_;
  for (auto connection = connections_.begin(); connection != connections_.end();) {
    const bool has_ended = is_late || connection->state() != Connection::State::open;
    if (has_ended) take(*connection, now);
    connection = has_ended ? connections_.erase(connection) : std::next(connection);
  }
  if (outcome_.result == Result::answered) return true;
  if (is_late && is_backing_off_) record(too_busy(untried_.back()));
  if (is_late) return true;
  if (std::exchange(is_race_, false)) try_a_bypass(secret);
  while (!untried_.empty() && (now >= next_dial_ || (connections_.empty() && !is_backing_off_))) {
    dial(secret);
    is_backing_off_ = false;
    // However many addresses there are, each is dialled in the first half of the time.
    next_dial_ =
        now + std::min<Clock::duration>(attempt_delay, timeout_ / 2 / (untried_.size() + 1));
  }
  while (untried_.empty() && !bypasses_.empty() && (now >= next_dial_ || connections_.empty())) {
    if (next_dial_ = time_for_a_bypass(); now < next_dial_) break;
    try_a_bypass(secret);
    next_dial_ = now + relay_delay;
  }
  return connections_.empty() && untried_.empty();
}

Clock::time_point Call::next_update() const {
  return untried_.empty() && bypasses_.empty() ? deadline_ : std::min(deadline_, next_dial_);
}

void Call::take(Connection& connection, Clock::time_point now) {
  Outcome outcome = connection.conclude();
  const wire::Greeting& answer = outcome.message.greeting;
  const wire::Greeting& question = request_.greeting;
  if (is_bypass(connection)) {
    if (outcome.result == Result::answered && is_from_right_rank(question, answer) &&
        !outcome.is(wire::Verdict::busy)) {
      record(std::move(outcome));
    }
    return;
  }
  // The process has most likely ended, and a card that leads nowhere must not hold up that news.
  if (!outcome.refusals.empty() && !has_relays_ && !bypasses_.empty())
    deadline_ = std::min(deadline_, now + attempt_delay + 4 * (now - connection.opened_at()));
  const bool is_busy =
      outcome.is(wire::Verdict::busy) || connection.state() == Connection::State::busy;
  if (is_busy) outcome = too_busy(outcome.remote);
  const bool is_worth_redial =
      is_busy || (connection.state() == Connection::State::hung_up && ++hang_ups_ < most_hang_ups);
  if (is_worth_redial && now + redial_pause < deadline_) {
    untried_.push_back(outcome.remote);
    is_backing_off_ = true;
    next_dial_ = now + redial_pause;
  } else if (outcome.result == Result::answered && !is_from_right_rank(question, answer)) {
    record({Result::foreign,
            fmt::format("{}: it is rank {} of {}, not rank {} of {}; give all ranks the same "
                        "LANDFALL_HOSTS or LANDFALL_JOB_DIR, which a heterogeneous srun needs too",
                        to_string(outcome.remote), answer.sender.rank, answer.job_size,
                        question.target_rank, question.job_size),
            {},
            {},
            outcome.remote});
    outcome_.is_other_rank = outcome_.result != Result::answered;
  } else {
    record(std::move(outcome));
  }
}

void Call::record(Outcome outcome) {
  if (outcome_.result == Result::answered) return;
  if (outcome.result == Result::foreign) outcome.strangers.push_back(outcome.remote);
  if (outcome.result != Result::answered && !outcome_.problem.empty()) {
    outcome.problem = fmt::format("{}; {}", outcome_.problem, outcome.problem);
    outcome.result = std::max(outcome.result, outcome_.result);
    outcome.is_other_rank = outcome_.is_other_rank;
    std::ranges::copy(outcome_.refusals, std::back_inserter(outcome.refusals));
    std::ranges::copy(outcome_.strangers, std::back_inserter(outcome.strangers));
  }
  outcome_ = std::move(outcome);
}

void Call::dial(const wire::Secret& secret) {
  const wire::Endpoint endpoint = untried_.front();
  untried_.pop_front();
  os::Descriptor socket = os::start_connecting(endpoint);
  if (!socket) return record(failed_dial(endpoint, errno));
  // A dial to a local port that nobody listens on yet may be given that very port as its own.
  if (local_endpoint(socket) == endpoint) {
    os::reset_on_close(socket);
    return record(failed_dial(endpoint, ECONNREFUSED));
  }
  if (wire::Greeting& greeting = request_.greeting; greeting.purpose == wire::Purpose::join) {
    const auto halves = std::bit_cast<AddressHalves>(endpoint.address);
    greeting.target_life = halves[0];
    greeting.session = halves[1];
  }
  connections_.emplace_back(std::move(socket), endpoint,
                            Handshake(secret, random_value<wire::Nonce>(), request_));
}

bool Call::is_bypass(const Connection& connection) const {
  return std::ranges::count(tried_bypasses_, connection.remote()) > 0;
}

/// A rank that has taken the call is most likely just slow, and more calls would not help it. But
/// the path may have died since, or pass only small packets, so one relay is asked in the end.
Clock::time_point Call::time_for_a_bypass() {
  const auto direct = std::ranges::find_if(connections_, [this](const Connection& connection) {
    return !is_bypass(connection) && connection.is_connected();
  });
  if (direct == connections_.end()) return {};
  // One on the host of either end would have to cross the same link.
  const auto is_at_an_end = [&](const wire::Endpoint& card) {
    return card.address == direct->remote().address || card.address == direct->local().address;
  };
  while (bypasses_.size() > 1 && bypasses_[0].relay && bypasses_[1].relay) {
    const bool is_worse = std::ranges::any_of(bypasses_[1].endpoints, is_at_an_end) &&
                          std::ranges::none_of(bypasses_[0].endpoints, is_at_an_end);
    bypasses_.erase(bypasses_.begin() + (is_worse ? 1 : 0));
  }
  return direct->advanced_at() + timeout_ / 2;
}

void Call::try_a_bypass(const wire::Secret& secret) {
  const Bypass bypass = std::move(bypasses_.back());
  bypasses_.pop_back();
  const auto handshake = [&](const Letter& letter) {
    return Handshake(secret, random_value<wire::Nonce>(), letter);
  };
  const Letter first =
      bypass.relay ? Letter{wire::passage_for(request_.greeting, *bypass.relay)} : request_;
  for (const wire::Endpoint& endpoint : bypass.endpoints) {
    os::Descriptor socket = os::start_connecting(endpoint);
    if (!socket) continue;
    tried_bypasses_.push_back(endpoint);
    connections_.emplace_back(std::move(socket), endpoint, handshake(first));
    if (bypass.relay) connections_.back().continue_with(handshake(request_));
  }
}

}  // namespace landfall::bootstrap

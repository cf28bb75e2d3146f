#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <csignal>
#include <thread>

#include "bootstrap/environment.hpp"
#include "launch/agent/agent.hpp"
#include "launch/agent/host_agent.hpp"
#include "launch/base/calendar.hpp"
#include "launch/base/hosts_text.hpp"
#include "launch/link/machine.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

/// TCP makes its first two attempts to connect within this time.
constexpr auto time_for_a_call = 2s;
constexpr auto pause_between_calls = 250ms;
/// Some launchers can never be called.
constexpr auto longest_pause_for_a_lifeline = 30s;
/// One that cannot call the supervisor by then is started again, with a carrier of its own.
constexpr auto time_to_call_from_a_tree = 10s;
/// By then an agent that has gone from its place is no longer heard there.
constexpr auto time_to_take_a_place = 2 * longest_lull;

}  // namespace

/// An earlier agent of this place may be here still, stopped or unaware of its loss, and its ranks
/// would hold their ports. The socket's name is in no folder, and goes with its process.
os::Descriptor mark_the_place(const AgentSetup& setup, bool ends_the_earlier) {
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  fmt::format_to(&address.sun_path[1], "landfall-agent-{:016x}-{}", setup.launch, setup.place);
  const auto* const name = reinterpret_cast<const sockaddr*>(&address);
  for (const auto end = Clock::now() + 1s; Clock::now() < end; std::this_thread::sleep_for(50ms)) {
    os::Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (::bind(socket.get(), name, sizeof address) == 0 && ::listen(socket.get(), 1) == 0)
      return socket;
    if (!ends_the_earlier) break;
    ucred earlier{};
    socklen_t length = sizeof earlier;
    if (::connect(socket.get(), name, sizeof address) == 0 &&
        ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &earlier, &length) == 0 &&
        earlier.pid > 0 && earlier.uid == ::geteuid()) {
      ::kill(earlier.pid, SIGKILL);
    }
  }
  return {};
}

void Agent::greet(std::shared_ptr<Carrier> carrier) {
  if (hello_.carriers++ == 0) hello_.machine = own_machine();
  hello_.was_welcomed = is_welcome_in_term_ || has_had_a_rank_ ? 1 : 0;
  if (succession_) {
    hello_.position = succession_->ledger().position();
    hello_.port = succession_->port();
    hello_.address = bootstrap::parse_address(setup_.address).value_or(bootstrap::Address{});
  }
  Message hello{.kind = Kind::hello};
  wire::append(hello.text, wire::bytes_of(hello_));
  carrier->watch(poller_);
  carrier->send(hello);
  link_.attach(std::move(carrier));
  next_call_ = Clock::now() + longest_lull;
}

void Agent::take(const Message& message) {
  if (link_.accept(message)) return obey(message);
  // Another launch that has taken a supervisor's address has no say over this one.
  const bool is_stranger = message.kind == Kind::refusal && message.number != 0 && has_voters();
  if (is_stranger) succession_.value().note_gone();
  if (message.kind == Kind::refusal && !is_stranger) throw std::runtime_error(message.text);
  if (message.kind == Kind::busy || is_stranger) {
    if (message.number != 0 && !is_stranger) began_at_ = Clock::now();
    if (message.number == 0 && Clock::now() - began_at_ > time_to_take_a_place)
      throw std::runtime_error(message.text);
    link_.attach(nullptr);
    next_call_ = Clock::now() + pause_between_calls;
  }
  if (succession_ && message.kind == Kind::pulse && message.number != 0) {
    Calendar::follow(message.number);
    succession_->note_led();
    unled_for_ = {};
    copy_.note_pulse();
  }
  if (succession_ && (message.kind == Kind::welcome || message.kind == Kind::office)) {
    succession_->learn_of(wire::unpack<Office>(message.text).value_or(Office{}));
    follow_the_term(*succession_);
  }
  if (message.kind != Kind::welcome) return;
  next_call_ = {};
  is_welcome_in_term_ = true;
  if (std::exchange(is_welcome_, true)) return;
  hello_.launch = setup_.launch = message.number;
  unled_for_ = {};
  // In a lasting job, a supervisor that has been replaced can still give a welcome.
  mark_ = mark_the_place(setup_, /*ends_the_earlier=*/!succession_);
}

bool Agent::hears_the_supervisor() const { return link_.is_open() && silence_ < longest_lull; }

bool Agent::lacks_a_lifeline() const {
  return is_welcome_in_term_ && (!lifeline_ || lifeline_->is_closed());
}

void Agent::keep_in_touch() {
  // After an outage, the supervisor gives the last hosts their time again.
  const Clock::duration waited = succession_ && is_welcome_ ? unled_for_ : silence_;
  if (waited > patience() && (waited > 2 * patience() || !ranks_.may_keep_copies())) {
    if (!hears_the_supervisor()) give_up("does not answer");
    throw std::runtime_error(
        "the supervisor hears under half of the job, and only a majority goes on; if the rest has "
        "ended, start a new run, which resumes from the checkpoint folder if there is one");
  }
  if (lifeline_) lifeline_->work([](const Message&) {});
  if (succession_ && std::exchange(must_search_, false)) search_for_the_office(*succession_);
  const bool is_due = hears_the_supervisor() ? lacks_a_lifeline() && Clock::now() >= next_lifeline_
                                             : Clock::now() >= next_call_;
  if (!is_due || !is_calling_.expired()) return;
  bootstrap::Endpoints endpoints;
  for (const std::string& host : setup_.supervisor) {
    const bootstrap::Listing listing = resolver_.look_up(host);
    if (!listing.problem.empty()) problem_ = listing.problem;
    for (const wire::Endpoint& at : listing.endpoints)
      endpoints.push_back({at.address, setup_.port});
  }
  if (endpoints.empty()) return;
  const auto call = std::make_shared<bool>();
  is_calling_ = call;
  rpc_.call(
      interfaces_.foreign_first(endpoints), {{.purpose = wire::Purpose::log}}, time_for_a_call,
      [this, call, was_closed = link_.carrier() && !link_.is_open()](bootstrap::Outcome& outcome) {
        if (is_calling_.lock() == call) end_call(outcome, was_closed);
      });
}

void Agent::use_call(os::Descriptor socket) {
  has_called_ = true;
  const bool is_for_a_lifeline = hears_the_supervisor() && lacks_a_lifeline();
  if (lacks_a_lifeline()) lifeline_.reset();  // Its end has proved nothing.
  next_lifeline_ = is_for_a_lifeline ? Clock::now() + pause_between_calls : Clock::time_point{};
  if (!is_for_a_lifeline) return greet(std::make_shared<Carrier>(std::move(socket)));
  lifeline_.emplace(std::move(socket)).watch(poller_);
  lifeline_->use_as_a_lifeline();
  lifeline_->send({.kind = Kind::lifeline, .rank = setup_.place, .number = hello_.life});
}

void Agent::end_call(bootstrap::Outcome& outcome, bool was_closed) {
  if (outcome.socket) {
    if (!interfaces_.owns(outcome.remote.address)) setup_.address = as_host(outcome.local.address);
    return use_call(std::move(*outcome.socket));
  }
  next_call_ = Clock::now() + pause_between_calls;
  next_lifeline_ = next_call_ + std::min<Clock::duration>(Clock::now() - began_at_,
                                                          longest_pause_for_a_lifeline);
  problem_ = outcome.problem;
  const bool is_foreign = outcome.result == bootstrap::Result::foreign;
  if (is_foreign && !is_welcome_ && !link_.is_open() && silence_ > longest_lull)
    give_up("does not take this agent");
  // A closed carrier and a refused call may both be a firewall's work.
  const bool has_gone = was_closed && lifeline_ && lifeline_->has_ended_in_order();
  if (succession_ && has_voters()) {
    if (has_gone) succession_->note_gone();
    return;
  }
  must_search_ = succession_ && !is_welcome_ && setup_.attempt == 0;
  // Where the launcher cannot be called, no other carrier could come.
  if ((has_gone || (was_closed && !has_called_)) && supervisor() == nullptr && !must_search_)
    give_up("has gone");
}

Clock::duration Agent::patience() const {
  if (is_welcome_ || setup_.is_direct) return std::chrono::seconds(setup_.patience);
  if (setup_.attempt > 0) return time_to_call_from_a_tree;
  return bootstrap::join_timeout_from_environment();
}

void Agent::give_up(const char* reason) const {
  throw LostSupervisor(fmt::format("the job's supervisor {}, so this agent ends{} ({})", reason,
                                   ranks_.is_empty() ? "" : " its ranks", problem_),
                       /*has_refused=*/silence_ <= patience());
}

}  // namespace landfall::launch

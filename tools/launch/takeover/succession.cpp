#include "launch/takeover/succession.hpp"

#include <algorithm>

#include "bootstrap/background.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "launch/base/calendar.hpp"
#include "launch/process/input_socket.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Kind = Message::Kind;

/// A candidate makes all its handshakes at once.
constexpr auto least_time_to_connect = 900ms;
constexpr auto time_for_a_handshake = 2ms;
/// It may have the whole ledger.
constexpr auto time_for_an_answer = 4s;

wire::Letter accept_any(const wire::Greeting& call) { return {{.purpose = call.purpose}}; }

bootstrap::Address any_address() {
  return bootstrap::wildcard_address(bootstrap::Interfaces().has_ipv6());
}

}  // namespace

void Inquiries::ask(const std::string& host, std::uint16_t port, const Question& question,
                    Handler handler) {
  const auto time = least_time_to_connect + std::ssize(open_) * time_for_a_handshake;
  dial(open_.emplace_back(std::make_shared<Inquiry>(
      Inquiry{host, port, wire::pack(question), std::move(handler), time})));
}

bool Inquiries::awaits_a_name() const { return !std::ranges::all_of(open_, &Inquiry::is_dialled); }

void Inquiries::dial(const std::shared_ptr<Inquiry>& inquiry) {
  bootstrap::Listing listing = resolver_.look_up(inquiry->host);
  if (listing.is_pending) return;
  inquiry->is_dialled = true;
  for (wire::Endpoint& at : listing.endpoints) at.port = inquiry->port;
  rpc_.call(listing.endpoints, {{.purpose = wire::Purpose::log}}, inquiry->time_to_connect,
            [inquiry, &poller = poller_](bootstrap::Outcome& call) {
              inquiry->has_failed = !call.socket;
              if (!call.socket) return;
              Carrier& carrier = inquiry->carrier.emplace(std::move(*call.socket));
              carrier.watch(poller);
              carrier.send({.kind = Kind::question, .text = inquiry->question});
            });
}

bool Inquiries::has_ended(const std::shared_ptr<Inquiry>& inquiry) {
  if (!inquiry->is_dialled) dial(inquiry);
  std::optional<Answer> answer;
  std::optional<Carrier>& carrier = inquiry->carrier;
  if (carrier)
    carrier->work([&](const Message& message) { answer = wire::unpack<Answer>(message.text); });
  if (!answer && !inquiry->has_failed && !(carrier && carrier->is_closed()) &&
      Clock::now() < inquiry->began_at + inquiry->time_to_connect + time_for_an_answer)
    return false;
  inquiry->handler(answer);
  return true;
}

void Inquiries::work() { open_.remove_if(std::bind_front(&Inquiries::has_ended, this)); }

std::optional<Answer> find_office(const wire::Secret& key, const std::vector<std::string>& hosts,
                                  std::uint16_t port, unsigned attempt) {
  // Any agent knows, and neither a rack nor the first in line should make up an attempt.
  constexpr std::size_t large_prime = 1'000'003;
  const Poller poller;
  bootstrap::RpcLoop rpc(key);
  Inquiries inquiries(rpc, poller);
  std::optional<Answer> best;
  const auto merit = [](const Answer& each) {
    return std::pair(each.office.term, !each.is_orphan);
  };
  for (std::size_t i = 0; i < std::min(hosts_in_an_attempt, hosts.size()); ++i) {
    const std::string& host =
        hosts[(attempt * hosts_in_an_attempt + i) * large_prime % hosts.size()];
    inquiries.ask(host, port, {}, [&](const std::optional<Answer>& answer) {
      if (answer && answer->office.term > 0 && (!best || merit(*answer) > merit(*best)))
        best = answer;
    });
  }
  for (const Clock::time_point end = Clock::now() + 1200ms;
       !inquiries.is_idle() && (!best || best->is_orphan) && Clock::now() < end; inquiries.work()) {
    rpc.wait(Clock::now() + 10ms, poller.signal());
    std::ignore = poller.take();
  }
  return best;
}

bool is_called_by_a_job(const wire::Secret& key, std::uint16_t port) {
  const os::Descriptor listener = bootstrap::try_listen({any_address(), port});
  if (!listener) return false;
  std::list<Carrier> callers;
  bootstrap::RpcLoop rpc(key);
  rpc.serve(listener, accept_any, [&](bootstrap::Outcome& call) {
    if (call.socket) callers.emplace_back(std::move(*call.socket));
  });
  bool is_called = false;
  for (const auto end = Clock::now() + time_to_be_called; !is_called && Clock::now() < end;) {
    rpc.wait(Clock::now() + 10ms);
    // Newcomers call too, but name no office.
    callers.remove_if([&](Carrier& caller) {
      bool has_asked = false;
      caller.work([&](const Message& message) {
        has_asked = true;
        is_called |= wire::unpack<Question>(message.text).value_or(Question{}).office.term > 0;
      });
      return has_asked || caller.is_closed();
    });
  }
  return is_called;
}

Succession::Succession(const AgentSetup& setup, std::uint64_t life, bootstrap::RpcLoop& rpc,
                       const Poller& poller, int registry)
    : setup_(setup),
      poller_(poller),
      registry_(registry),
      election_(ledger_, life, now_),
      inquiries_(rpc, poller) {
  const bootstrap::Address any = any_address();
  // The ledger has each agent's port. Only newcomers and commands need the usual one.
  listener_ = bootstrap::try_listen({any, setup.agents_port});
  if (!listener_) listener_ = bootstrap::listen_in_range(any, 0, 0, 0);
  rpc.serve(listener_, accept_any, [this](bootstrap::Outcome& call) {
    if (call.socket)
      callers_.emplace_back(Carrier(std::move(*call.socket)), now_).first.watch(poller_);
  });
}

std::uint16_t Succession::port() const { return bootstrap::local_endpoint(listener_).port; }

Clock::duration Succession::time_to_sleep() const {
  if (inquiries_.awaits_a_name()) return 2ms;
  const Clock::duration left = election_.next_turn() - now_;
  return left > 0s ? left : Clock::duration::max();
}

void Succession::found(const Pages& pages) {
  if (!setup_.job_dir.empty()) job_folder_ = std::make_unique<Guardian>(setup_.job_folder());
  ledger_.apply({.at = {.index = 1}, .pages = pages});
  start_supervisor(1);
}

Message Succession::take_record(const Message& message) {
  Calendar::follow(message.number);
  ledger_.apply(wire::unpack<Record>(message.text).value_or(Record{}));
  return {.kind = Kind::recorded, .text = wire::pack(ledger_.position())};
}

void Succession::make(const std::vector<Election::Call>& calls) {
  for (const Election::Call& call : calls) {
    inquiries_.ask(call.to.host, call.to.port, call.question,
                   [this, round = call.round](const std::optional<Answer>& answer) {
                     election_.take(round, answer, now_);
                   });
  }
}

void Succession::work(Clock::duration has_run_for) {
  now_ += has_run_for;
  callers_.remove_if([this](auto& caller) {
    Carrier& carrier = caller.first;
    carrier.work([&](const Message& message) {
      if (const auto question = wire::unpack<Question>(message.text))
        carrier.send(
            {.kind = Kind::question, .text = wire::pack(election_.answer(*question, now_))});
    });
    return carrier.is_closed() || now_ > caller.second + time_for_an_answer;
  });
  inquiries_.work();
  look_after_supervisor();
  make(election_.take_turn(now_));
  if (!election_.take_win()) return;
  try {
    start_supervisor(term());
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): another election follows.
  }
}

void Succession::start_supervisor(std::uint64_t term) {
  InputSocket input = InputSocket::open();
  // Of the launcher's variables, an agent that ssh has started has none in its own environment.
  Environment timeouts;
  for (const char* name : {"LANDFALL_JOIN_TIMEOUT", "LANDFALL_PEER_TIMEOUT"}) {
    if (setup_.variables.contains(name)) timeouts[name] = setup_.variables.at(name);
  }
  const ProcessSpec spec{.command = {"/proc/self/exe", "agent", "--link", link_of_supervisor},
                         .environment = timeouts,
                         .input = input.childs.get(),
                         .registry = registry_};
  supervisor_.emplace(spec);
  supervisors_term_ = term;
  exit_.reset();
  Carrier& carrier = to_supervisor_.emplace(std::move(input.ours));
  carrier.watch(poller_);
  carrier.send({.kind = Kind::record,
                .number = Calendar::reading(),
                .text = wire::pack(ledger_.records_after({}).at(0))});
  carrier.send({.kind = Kind::setup, .number = term, .text = setup_.encode()});
}

/// Hosts may share it, and then the one that has made it removes it when it leaves. Its server may
/// hang.
void Succession::keep_the_job_folder() try {
  if (next_job_folder_.valid() && next_job_folder_.wait_for(0s) == std::future_status::ready)
    job_folder_ = next_job_folder_.get();
  if (setup_.job_dir.empty() || job_folder_ || next_job_folder_.valid() ||
      now_ < next_look_at_folder_)
    return;
  next_look_at_folder_ = now_ + pulse_period;
  next_job_folder_ =
      bootstrap::in_background("make the job folder", {}, [path = setup_.job_folder()] {
        const bool is_free = !std::filesystem::exists(path) || std::filesystem::is_empty(path);
        return is_free ? std::make_unique<Guardian>(path) : nullptr;
      });
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the job does not need it.
}

/// An agent that the user starts there would otherwise found a second job.
void Succession::call_the_first_host() {
  if (setup_.place == 0 || !setup_.logins.empty() || now_ < next_call_of_the_first_host_) return;
  next_call_of_the_first_host_ = now_ + pulse_period / 2;
  inquiries_.ask(setup_.names.front(), setup_.agents_port, {office()}, [](const auto&) {});
}

void Succession::look_after_supervisor() {
  if (!supervisor_ || !to_supervisor_) return;
  keep_the_job_folder();
  call_the_first_host();
  to_supervisor_->work([this](const Message& message) {
    if (const auto office = wire::unpack<Office>(message.text))
      make(election_.proclaim(*office, now_));
  });
  exit_ = supervisor_->wait_for({});
  if (exit_) note_gone();
  if (exit_ || term() > supervisors_term_) supervisor_.reset();
}

}  // namespace landfall::launch

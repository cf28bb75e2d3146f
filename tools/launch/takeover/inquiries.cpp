#include "launch/takeover/inquiries.hpp"

#include <algorithm>

#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/rpc/listener.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

/// A candidate makes all its handshakes at once.
constexpr auto least_time_to_connect = 900ms;
constexpr auto time_for_a_handshake = 2ms;

}  // namespace

bootstrap::Address any_address() {
  return bootstrap::wildcard_address(bootstrap::Interfaces().has_ipv6());
}

wire::Letter accept_any(const wire::Greeting& call) { return {{.purpose = call.purpose}}; }

void Inquiries::ask(const Voter& agent, const Question& question, Handler handler) {
  const auto time = least_time_to_connect + std::ssize(open_) * time_for_a_handshake;
  dial(open_.emplace_back(
      std::make_shared<Inquiry>(Inquiry{agent, wire::pack(question), std::move(handler), time})));
}

bool Inquiries::awaits_a_name() const { return !std::ranges::all_of(open_, &Inquiry::is_dialled); }

void Inquiries::dial(const std::shared_ptr<Inquiry>& inquiry) {
  bootstrap::Listing listing = resolver_.look_up(inquiry->agent.host);
  if (listing.is_pending) return;
  inquiry->is_dialled = true;
  for (wire::Endpoint& at : listing.endpoints) at.port = inquiry->agent.port;
  rpc_.call(listing.endpoints, {{.purpose = wire::Purpose::log}}, inquiry->time_to_connect,
            [inquiry, &poller = poller_](bootstrap::Outcome& call) {
              inquiry->has_failed = !call.socket;
              if (!call.socket) return;
              Carrier& carrier = inquiry->carrier.emplace(std::move(*call.socket));
              carrier.watch(poller);
              carrier.send({.kind = Message::Kind::question, .text = inquiry->question});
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

/// Any agent knows the job, and neither a rack nor the first in line should make up an attempt.
std::vector<std::string> hosts_of_attempt(const std::vector<std::string>& hosts, unsigned attempt) {
  constexpr std::size_t large_prime = 1'000'003;
  std::vector<std::string> some(std::min(hosts_in_an_attempt, hosts.size()));
  for (std::size_t i = 0; i < some.size(); ++i)
    some[i] = hosts[(attempt * hosts_in_an_attempt + i) * large_prime % hosts.size()];
  return some;
}

std::optional<Answer> find_office(const wire::Secret& key, const std::vector<std::string>& hosts,
                                  std::uint16_t port, unsigned attempt) {
  const Poller poller;
  bootstrap::RpcLoop rpc(key);
  Inquiries inquiries(rpc, poller);
  std::optional<Answer> best;
  const auto merit = [](const Answer& each) {
    return std::pair(each.office.term, !each.is_orphan);
  };
  for (const std::string& host : hosts_of_attempt(hosts, attempt)) {
    inquiries.ask({.host = host, .port = port}, {}, [&](const std::optional<Answer>& answer) {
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

}  // namespace landfall::launch

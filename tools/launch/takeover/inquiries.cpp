#include "launch/takeover/inquiries.hpp"

#include <algorithm>
#include <thread>

#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/rpc/listener.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

/// A candidate makes all its handshakes at once.
constexpr auto least_time_to_connect = 900ms;
constexpr auto time_for_a_handshake = 2ms;
constexpr auto time_for_an_attempt = 1200ms;

}  // namespace

bootstrap::Resolver& names() {
  thread_local bootstrap::Resolver resolver;
  return resolver;
}

bootstrap::Endpoints addresses_of(const std::string& host, Clock::duration patience) {
  const Clock::time_point deadline = Clock::now() + patience;
  bootstrap::Listing listing;
  while ((listing = names().look_up(host)).is_pending && Clock::now() < deadline)
    std::this_thread::sleep_for(2ms);
  return listing.endpoints;
}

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
  const Voter& agent = inquiry->agent;
  const std::optional<bootstrap::Address> known = bootstrap::parse_address(agent.address);
  // An address that has failed may be on a network that this host lacks.
  bootstrap::Listing listing;
  if (!known || failed_at_->contains(agent.address)) listing = names().look_up(agent.host);
  if (!known && listing.is_pending) return;
  bootstrap::Endpoints& endpoints = listing.endpoints;
  if (known && std::ranges::count(endpoints, *known, &wire::Endpoint::address) == 0)
    endpoints.insert(endpoints.begin(), {*known});
  for (wire::Endpoint& at : endpoints) at.port = agent.port;
  inquiry->is_dialled = true;
  inquiry->dialled_at = Clock::now();
  rpc_.call(endpoints, {{.purpose = wire::Purpose::log}}, inquiry->time_to_connect,
            [inquiry, &poller = poller_, failed_at = failed_at_](bootstrap::Outcome& call) {
              inquiry->has_failed = !call.socket;
              if (!call.socket) failed_at->insert(inquiry->agent.address);
              if (!call.socket) return;
              Carrier& carrier = inquiry->carrier.emplace(std::move(*call.socket));
              carrier.watch(poller);
              carrier.send({.kind = Message::Kind::question, .text = inquiry->question});
            });
}

bool Inquiries::has_ended(const std::shared_ptr<Inquiry>& inquiry) {
  if (!inquiry->is_dialled) dial(inquiry);
  if (!inquiry->is_dialled) return false;
  std::optional<Answer> answer;
  std::optional<Carrier>& carrier = inquiry->carrier;
  if (carrier)
    carrier->work([&](const Message& message) { answer = wire::unpack<Answer>(message.text); });
  if (!answer && !inquiry->has_failed && !(carrier && carrier->is_closed()) &&
      Clock::now() < inquiry->dialled_at + inquiry->time_to_connect + time_for_an_answer)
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
  const Clock::time_point began = Clock::now();
  for (Clock::time_point end = began + time_for_an_attempt;
       !inquiries.is_idle() && (!best || best->is_orphan) && Clock::now() < end; inquiries.work()) {
    if (inquiries.awaits_a_name() && !best)
      end = std::min(Clock::now(), began + bootstrap::time_for_a_name) + time_for_an_attempt;
    rpc.wait(Clock::now() + 10ms, poller.signal());
    std::ignore = poller.take();
  }
  return best;
}

}  // namespace landfall::launch

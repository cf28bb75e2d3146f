#include "membership/keeper.hpp"

#include <thread>

#include "bootstrap/failure.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/secret.hpp"
#include "membership/keeper_line.hpp"

namespace landfall::membership {
namespace {

/// Others write to the log too, perhaps on other hosts, and nothing says when they have.
constexpr std::chrono::milliseconds look_period{40};

}  // namespace

Keeper::Keeper(Options launch, std::shared_ptr<Storage> storage, std::uint16_t port)
    : launch_(std::move(launch)),
      storage_(std::move(storage)),
      life_(bootstrap::random_value<std::uint64_t>() | 1) {
  const bootstrap::Interfaces interfaces;
  const bool is_named = !launch_.interface.empty();
  const std::vector<bootstrap::Address> addresses =
      is_named ? std::vector{interfaces.choose(launch_.interface)} : interfaces.candidates();
  const bootstrap::Address bound =
      is_named ? addresses.front() : bootstrap::wildcard_address(interfaces.has_ipv6());
  listener_ =
      port == 0 ? bootstrap::listen_in_range(bound, 0, 0, 0) : bootstrap::try_listen({bound, port});
  if (!listener_) bootstrap::give_up("port {}, which the keeper is to listen on, is in use", port);
  port = bootstrap::local_endpoint(listener_).port;
  for (const bootstrap::Address& address : addresses)
    address_ += (address_.empty() ? "" : ",") + to_string(wire::Endpoint{address, port});
  if (!uses_folder(launch_)) begin_service();
}

void Keeper::begin_service() {
  service_ = std::make_unique<Service>(secret_of(launch_), log_);
  service_->rpc.serve(
      listener_, [this](const wire::Greeting& greeting) { return answer(greeting); },
      [this](const bootstrap::Outcome& request) { take_report(request.message); });
}

void Keeper::take_turn() {
  log_.refresh();
  if (!service_ && log_.length() == 0) return std::this_thread::sleep_for(look_period);
  if (!service_) begin_service();
  service_->announcer.take_turn();
  service_->rpc.wait_for(look_period);
}

wire::Letter Keeper::answer(const wire::Greeting& greeting) {
  wire::Letter answer{{.sender = {.life = life_}, .purpose = greeting.purpose}};
  if (greeting.purpose != wire::Purpose::log) {
    answer.greeting.verdict = wire::Verdict::wrong_peer;
  } else if (Request{greeting.is_retry} == Request::read) {
    for (const Entry& entry : storage_->read(greeting.session)) answer.report += encode(entry);
  }
  return answer;
}

void Keeper::take_report(const wire::Letter& letter) {
  const wire::Greeting& greeting = letter.greeting;
  // What was meant for an earlier keeper was decided on that one's log.
  if (greeting.purpose != wire::Purpose::log || greeting.target_life != life_) return;
  if (Request{greeting.is_retry} != Request::offer) return;
  for (const Entry& entry : decode(letter.report, "a rank's call"))
    storage_->offer(greeting.session, entry);
}

}  // namespace landfall::membership

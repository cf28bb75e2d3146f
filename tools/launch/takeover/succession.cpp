#include "launch/takeover/succession.hpp"

#include <algorithm>

#include "bootstrap/background.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "launch/base/calendar.hpp"
#include "launch/process/input_socket.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Kind = Message::Kind;

/// A supervisor has been of use once it has led for so long, or has added to the log.
constexpr auto time_to_serve = 5s;
/// The agents agree on the job's end so long before each would give up by itself, with no status.
constexpr auto time_to_agree = 10s;
/// In a large job, each of those may be another host's first try.
constexpr std::uint64_t most_useless_terms = 8;

}  // namespace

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
  const Record record = wire::unpack<Record>(message.text).value_or(Record{});
  ledger_.apply(record);
  if (!record.entries.empty() && record.after != Position{}) note_served();
  for (const auto& [place, voter] : record.voters) {
    has_left_its_founders_ |=
        voter.weight > 0 && !std::ranges::binary_search(setup_.founders, place);
  }
  return {.kind = Kind::recorded, .text = wire::pack(ledger_.position())};
}

void Succession::make(const std::vector<Election::Call>& calls) {
  for (const Election::Call& call : calls) {
    inquiries_.ask(call.to, call.question,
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
  if (has_left_its_founders_) mark_.leave();
  make(election_.take_turn(now_));
  if (election_.take_win()) take_office();
}

void Succession::note_led() {
  election_.note_led(now_);
  if (first_led_.first != term()) first_led_ = {term(), now_};
  if (now_ >= first_led_.second + time_to_serve || served_in_term_ == 0) note_served();
}

void Succession::note_served() {
  election_.note_served();
  served_at_ = now_;
  served_in_term_ = term();
  failures_ = 0;
}

bool Succession::is_out_of_time() const {
  return now_ + time_to_agree > served_at_ + std::chrono::seconds(setup_.patience);
}

/// Terms also pass while nobody can reach the supervisors, so they count only beside a failure.
void Succession::note_failure() {
  ++failures_;
  if (term() > served_in_term_ + most_useless_terms && is_out_of_time())
    make(election_.end_the_job());
}

/// An agent whose supervisor has failed wins only if no other can, or by chance after an outage. So
/// it tries once more.
void Succession::take_office() try {
  if (failures_ > 1 && is_out_of_time()) return make(election_.end_the_job());
  start_supervisor(term());
} catch (const std::exception&) {
  election_.note_own_end(now_);
  note_failure();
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
  next_call_of_the_first_host_ = now_ + std::chrono::milliseconds(pulse_period) / 2;
  inquiries_.ask({.host = setup_.names.front(), .port = setup_.agents_port}, {office()},
                 [](const auto&) {});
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
  if (exit_ && term() == supervisors_term_) {
    note_gone();
    election_.note_own_end(now_);
    if (exit_->code != no_connection) note_failure();  // With that it steps down.
  }
  if (exit_ || term() > supervisors_term_) supervisor_.reset();
}

}  // namespace landfall::launch

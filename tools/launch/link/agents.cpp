#include "launch/link/agents.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "bootstrap/environment.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "bootstrap/text.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Kind = Message::Kind;

constexpr auto tick = 50ms;
constexpr auto time_for_a_hello = 10s;
constexpr auto step_of_kept_silence = 5s;

Message refusal(std::string why) { return {.kind = Kind::refusal, .text = std::move(why)}; }

}  // namespace

Agents::Agents(Plan plan, Handlers handlers)
    : plan_(std::move(plan)),
      handlers_(std::move(handlers)),
      seats_(plan_.places),
      time_to_come_(bootstrap::join_timeout_from_environment()) {
  claim_descriptors();
  AgentSetup& setup = plan_.setup;
  const bootstrap::Interfaces interfaces;
  const bootstrap::Address any = bootstrap::wildcard_address(interfaces.has_ipv6());
  listener_ = setup.port == 0 ? bootstrap::listen_in_range(any, 0, 0, 0)
                              : bootstrap::try_listen({any, setup.port});
  if (!listener_ && plan_.term > 1) listener_ = bootstrap::listen_in_range(any, 0, 0, 0);
  if (!listener_) throw std::runtime_error(port_in_use(setup.port));
  setup.port = bootstrap::local_endpoint(listener_).port;
  setup.supervisor.clear();
  for (const bootstrap::Address& address : interfaces.candidates()) {
    const std::string text = to_string(wire::Endpoint{address, setup.port});
    setup.supervisor.emplace_back(bootstrap::trim(text.substr(0, text.rfind(':')), "[]"));
  }
}

void Agents::begin(const Environment& variables, const std::optional<ProcessSpec>& step) {
  if (step) step_.emplace(*step);
  for (const auto& [name, value] : variables) plan_.setup.variables[name] = value;
  set_descriptors_aside();
  thread_ = std::jthread(std::bind_front(&Agents::serve, this));
}

void Agents::serve(const std::stop_token& stop) {
  bootstrap::RpcLoop rpc(setup().key());
  rpc.serve(
      listener_, [](const wire::Greeting& call) { return wire::Letter{{.purpose = call.purpose}}; },
      [this](bootstrap::Outcome& call) {
        if (!call.socket) return;
        const auto carrier = std::make_shared<Carrier>(std::move(*call.socket));
        carrier->watch(poller_, next_key_);
        callers_.emplace(next_key_++, Caller{carrier});
      });
  Clock::time_point looked_at = Clock::now();
  while (!stop.stop_requested()) {
    rpc.wait(looked_at + tick, poller_.signal());
    const std::scoped_lock lock(mutex_);
    for (const std::uint64_t key : poller_.take()) {
      if (key < seats_.size()) read_trial(static_cast<Place>(key));
      if (key < seats_.size()) read_start(static_cast<Place>(key));
      if (const auto caller = callers_.find(key); caller != callers_.end())
        read_caller(caller->second);
    }
    const Clock::time_point now = Clock::now();
    if (now < looked_at + tick) continue;
    // A pause of this process condemns no host.
    const auto since = std::min<Clock::duration>(now - std::exchange(looked_at, now), pulse_period);
    look_for_an_outage(since);
    for (Place place = 0; place < seats_.size(); ++place) look_at(place, since);
    for (Observer* const observer : observers_) observer->on_tick(since);
    if (now < next_pulse_) continue;
    next_pulse_ = now + pulse_period;
    for (Seat& seat : seats_) send_pulse(seat);
    set_descriptors_aside();
    std::erase_if(callers_, [&](const auto& entry) {
      const Caller& caller = entry.second;
      if (!caller.place)
        return caller.carrier->is_closed() || now > caller.since + time_for_a_hello;
      const Seat& seat = seats_[*caller.place];
      return seat.link.carrier() != caller.carrier && seat.lifeline != caller.carrier;
    });
  }
}

void Agents::send_pulse(Seat& seat) const {
  seat.link.send_pulse(is_followed_ ? Calendar::reading() : 0);
}

/// The agents' time runs out until they hear of it.
void Agents::set_followed(bool is_followed) {
  if (std::exchange(is_followed_, is_followed) != is_followed) next_pulse_ = {};
}

Place Agents::add_place(const std::string& name, const std::optional<std::string>& login) {
  const Place place = places();
  make_room(place, added_[place] = {name, login});
  return place;
}

void Agents::make_room(Place place, const AddedPlace& added) {
  const auto set = [place](std::vector<std::string>& list, const std::string& text) {
    list.resize(std::max<std::size_t>(list.size(), place + 1));
    list[place] = text;
  };
  if (place >= seats_.size()) seats_.resize(place + 1);
  if (plan_.setup.is_lasting()) set(plan_.setup.names, added.name);
  if (added.login) set(plan_.setup.logins, *added.login);
}

void Agents::open_link(Place place) {
  if (std::exchange(seats_[place].has_link, true)) return;
  handlers_.on_link(place);
  if (status_) send(place, {.kind = Kind::over, .number = static_cast<std::uint64_t>(*status_)});
}

void Agents::send(Place place, const Message& message) {
  Seat& seat = seats_[place];
  if (!seat.has_link) return;
  seat.is_going |= message.kind == Kind::release;
  constexpr std::array orders{Kind::start,  Kind::kill,        Kind::signal,
                              Kind::berths, Kind::start_agent, Kind::release};
  const bool is_held = plan_.term > 0 && std::ranges::count(orders, message.kind) > 0;
  is_held ? seat.held.push_back(message) : seat.link.send(message);
}

Office Agents::office() const {
  if (plan_.term == 0) return {};
  return {setup().launch, plan_.term, setup().names.at(setup().place), setup().port,
          setup().address};
}

void Agents::recall_places(const Notebook& kept) {
  kept.get("added places", added_);
  kept.get("dooms", dooms_);
  for (const auto& [place, added] : added_) make_room(place, added);
}

void Agents::recall(const Notebook& kept) {
  for (Place place = 0; place < seats_.size(); ++place) {
    KeptSeat seat;
    kept.get(page_of("seat", place), seat);
    seats_[place].attempt = seat.attempt;
    seats_[place].has_served = plan_.term > 1;
    if (seat.life == 0) continue;
    seats_[place].silence = std::chrono::seconds(seat.silent_seconds);
    seats_[place].is_going = seat.is_going != 0;
    seats_[place].hello = {.life = seat.life, .port = seat.port};
    open_link(place);
  }
}

void Agents::remember(Notebook& notebook) {
  notebook.put("added places", added_);
  notebook.put("dooms", dooms_);
  for (Place place = 0; place < seats_.size(); ++place) {
    Seat& seat = seats_[place];
    const Hello hello = seat.hello.value_or(Hello{});
    const auto steps = seat.hello ? (seat.silence - seat.shared_silence) / step_of_kept_silence : 0;
    notebook.put(page_of("seat", place),
                 KeptSeat{hello.life, seat.attempt, static_cast<std::uint32_t>(hello.port),
                          static_cast<std::uint32_t>(steps * step_of_kept_silence / 1s),
                          seat.is_going ? 1U : 0U});
    seat.releasable = seat.hello ? seat.held.size() : 0;
  }
}

void Agents::release_orders() {
  for (Seat& seat : seats_) {
    for (; seat.releasable > 0; --seat.releasable, seat.held.pop_front())
      seat.link.send(std::move(seat.held.front()));
  }
}

void Agents::await_confirmations() {
  const auto owes_one = [](const Seat& seat) {
    return seat.link.is_open() && !seat.link.is_all_confirmed();
  };
  for (const auto end = Clock::now() + 200ms; Clock::now() < end;
       std::this_thread::sleep_for(2ms)) {
    const std::scoped_lock lock(mutex_);
    if (std::ranges::none_of(seats_, owes_one)) return;
  }
}

void Agents::send_to_all(const Message& message) {
  for (Place place = 0; place < seats_.size(); ++place) send(place, message);
}

void Agents::give_up(Place place, const Exit& exit, const std::string& cause) {
  Seat& seat = seats_[place];
  if (seat.link.carrier()) seat.link.carrier()->close();
  seat = {.heard_bytes = seat.heard_bytes,
          .attempt = seat.attempt,
          .has_served = seat.has_served,
          .has_stayed_away = !seat.hello && seat.silence >= time_to_come_};
  for (Seat& child : seats_) {
    if (child.hello && child.parent == place) child.parent.reset();
  }
  is_any_lost_ = true;
  handlers_.on_loss(place, exit, cause);
}

void Agents::read_caller(Caller& caller) {
  const std::size_t bytes = caller.carrier->work([&](const Message& message) {
    if (caller.place) return take(*caller.place, caller.carrier, message);
    if (message.kind == Kind::lifeline) return take_lifeline(caller, message);
    if (message.kind != Kind::hello) return handlers_.on_request(*caller.carrier, message);
    caller.place = take_hello(caller.carrier, message);
  });
  if (caller.place) note_heard(*caller.place, caller.carrier, bytes);
}

void Agents::take_lifeline(Caller& caller, const Message& message) {
  if (message.rank >= seats_.size() || life_of(message.rank) != message.number) return;
  caller.place = message.rank;
  caller.carrier->use_as_a_lifeline();
  seats_[message.rank].lifeline = caller.carrier;
}

std::optional<Message> Agents::objection_to(const Hello& hello) const {
  if (hello.launch != 0 && hello.launch != setup().launch) {
    return Message{.kind = Kind::refusal,
                   .number = setup().launch,
                   .text = "this agent belongs to an earlier launch of the job"};
  }
  if (hello.place >= seats_.size() || hello.hosts != layout_) return refusal(other_layout);
  // An election has begun, in which most of the job took part.
  if (hello.term > plan_.term) std::_Exit(no_connection);
  if (hello.term != 0 && hello.term < plan_.term)
    return Message{.kind = Kind::office, .text = wire::pack(office())};
  const Seat& seat = seats_[hello.place];
  if (seat.hello && seat.hello->life == hello.life) return std::nullopt;
  const bool is_summoned = (is_awaited(hello.place) && hello.attempt == seat.attempt) ||
                           (seat.trial && hello.attempt == seat.attempt + 1);
  if (hello.was_welcomed != 0 || (starts_agent_in(hello.place) && !is_summoned))
    return refusal("the job has gone on without this agent");
  if (seat.link.is_open() && seat.silence < longest_lull)
    return Message{.kind = Kind::busy, .text = "the job has an agent for this host already"};
  return std::nullopt;
}

std::optional<Place> Agents::take_hello(const std::shared_ptr<Carrier>& carrier,
                                        const Message& message) {
  if (message.text.size() != sizeof(Hello)) return std::nullopt;
  const auto hello = wire::load<Hello>(std::as_bytes(std::span(message.text)));
  if (const std::optional<Message> objection = objection_to(hello)) {
    carrier->send(*objection);
    return std::nullopt;
  }
  Seat& seat = seats_[hello.place];
  if (seat.hello && seat.hello->life != hello.life) {
    std::unique_ptr<RemoteStart> trial = std::move(seat.trial);
    give_up(hello.place, {no_connection}, "a new agent has taken its place");
    seat.attempt = hello.attempt;
    seat.start = std::move(trial);
  }
  if (seat.hello && seat.hello->carriers > hello.carriers) return std::nullopt;
  if (seat.lifeline && seat.lifeline->is_closed()) seat.lifeline.reset();
  seat.hello = hello;
  seat.has_served = true;
  seat.is_summoned = false;
  seat.complaints.clear();
  seat.closed_for = {};
  open_link(hello.place);
  carrier->send({.kind = Kind::welcome, .number = setup().launch, .text = wire::pack(office())});
  const bool is_new = !has_arrived(hello.place);
  if (is_new) last_came_at_ = Clock::now();
  seat.link.attach(carrier);
  send_pulse(seat);
  if (!is_new || plan_.term == 0) return hello.place;
  for (Observer* const observer : observers_) observer->on_arrival(hello.place, hello);
  ::kill(::getpid(), SIGCHLD);  // Its orders wait for the supervisor's next look.
  return hello.place;
}

void Agents::take(Place place, const std::shared_ptr<Carrier>& carrier, const Message& message) {
  Link& link = seats_[place].link;
  if (link.carrier() != carrier || !link.accept(message)) return;
  seats_[place].is_going |= message.kind == Kind::leaving;
  for (Observer* const observer : observers_) observer->on_message(place, message);
  if (message.kind != Kind::unreached && message.kind != Kind::said)
    return handlers_.on_message(place, message);
  if (message.rank >= seats_.size() || seats_[message.rank].parent != place) return;
  if (message.kind == Kind::said)
    return handlers_.on_text(message.rank, message.stream == 0 ? 0 : 1, message.text);
  if (!is_present(message.rank)) return try_from_here(message.rank);
  seats_[message.rank].parent.reset();
  seats_[message.rank].commands_exit = wire::unpack<Exit>(message.text);
}

void Agents::note_heard(Place place, const std::shared_ptr<Carrier>& carrier, std::size_t bytes) {
  Seat& seat = seats_[place];
  if (seat.link.carrier() != carrier || bytes == 0) return;
  seat.silence = seat.shared_silence = {};
  seat.heard_bytes += bytes;
  if (seat.link.owes_a_confirmation()) seat.link.send_pulse();
}

Agents::Standing Agents::standing_of(Place place) const {
  if (!seats_[place].has_link) return Standing::gone;
  return has_arrived(place) && silence_of(place) < longest_lull ? Standing::heard
                                                                : Standing::unknown;
}

/// A silence that most hosts have shared says nothing of the last to come back, whose ranks may
/// have the last copies of a checkpoint. So it does not count, once it has ended.
void Agents::look_for_an_outage(Clock::duration since_last_look) {
  int silent_over_heard = 0;
  for (Place place = 0; place < seats_.size(); ++place) {
    if (is_present(place)) silent_over_heard += is_heard(place) ? -1 : 1;
  }
  if (silent_over_heard > 0) outage_ = outage_.value_or(longest_lull) + since_last_look;
  if (silent_over_heard > 0 || !outage_) return;
  const Clock::duration patience = std::chrono::seconds(setup().patience);
  for (Seat& seat : seats_)
    seat.shared_silence = std::min({seat.shared_silence + *outage_, seat.silence, patience});
  outage_.reset();
}

/// A closed carrier may be a firewall's work, so it counts only if the agent was to end anyway: it
/// is going, or cannot call and so ends with its ssh. The lifeline's end may be a proxy's, and an
/// agent that lives would then call.
bool Agents::has_proved_its_end(const Seat& seat) {
  if (!seat.link.carrier() || seat.closed_for <= time_to_call_again) return false;
  if (seat.is_going) return true;
  if (seat.lifeline) return seat.lifeline->has_ended_in_order();
  return seat.start && seat.link.carrier() == seat.start->carrier();
}

/// A supervisor that half do not follow could settle nothing, and its agents' time runs out.
bool Agents::has_been_silent_too_long(const Seat& seat) const {
  const std::chrono::seconds patience(setup().patience);
  return seat.silence - seat.shared_silence > patience && outage_.value_or(patience) >= patience &&
         (is_followed_ || plan_.term == 0) && !awaits_the_silent_;
}

void Agents::look_at(Place place, Clock::duration since_last_look) {
  Seat& seat = seats_[place];
  if (!seat.has_link) return;
  seat.silence += since_last_look;
  if (!seat.link.is_open()) seat.closed_for += since_last_look;
  if (status_) return;
  if (!is_present(place)) return look_at_start(place);
  if (has_proved_its_end(seat)) return give_up(place, {no_connection}, "it has gone");
  if (has_been_silent_too_long(seat)) return give_up(place, {no_connection}, "it does not answer");
  look_at_trial(place);
}

}  // namespace landfall::launch

#include "protocol/session/connector.hpp"

#include <algorithm>

#include "protocol/health/health.hpp"

namespace landfall::protocol {
namespace {

using wire::Purpose;
using Attempt = Handshakes::Attempt;

/// Enough to fill a round trip of milliseconds.
constexpr std::size_t window = 128;
/// Calls are answered in between. Otherwise, on crowded cores, every pair would dial both ways.
constexpr std::size_t dials_in_a_turn = 8;
/// A dial that is older may be waiting for a stopped peer, and leaves its place in the window.
constexpr Duration place_in_window = 2s;
/// How often to look again while dials wait. Movers free sockets too, and do not say so.
constexpr Duration recheck_period = 5ms;

}  // namespace

Connector::Connector(const Config& config, const AwakeClock& clock, EngineHost& host,
                     SharedState& shared, Rank size, Client& client)
    : config_(config),
      clock_(clock),
      host_(host),
      sockets_(shared.data_sockets),
      stepped_at_(shared.stepped_at),
      client_(client),
      handshakes_(config, clock, shared, control_loop, *this),
      contacts_(size),
      last_dialled_(config.rank) {}

void Connector::dial_control(Rank rank) {
  if (contacts_[rank].state == Contact::State::idle) enqueue(rank);
}

bool Connector::dial_urgent(Rank rank) {
  if (has_hung_up_ || handshakes_.dials() >= window / 4) return false;
  SocketBudget::Ticket ticket = sockets_.take(config_.sockets.comfortable_data());
  if (!ticket) return false;
  start(rank, Purpose::urgent, std::move(ticket));
  return true;
}

void Connector::redial_control(Rank rank) {
  if (contacts_[rank].state == Contact::State::idle && handshakes_.may_add_load()) enqueue(rank);
}

/// Once the greeting has gone, the peer gives up the old connection, and would be left with none.
void Connector::withdraw_redial(Rank rank) {
  if (!has_greeted(rank)) abandon(rank, Purpose::control);
}

void Connector::redial_bulk(Rank rank, Duration silence) {
  if (handshakes_.may_add_load()) {
    bulk_queue_.emplace_front(rank, std::clamp<Duration::rep>(silence / wire::retry_unit, 1, 255));
    return;
  }
  handle_dial_failed({.target_rank = rank, .purpose = Purpose::bulk},
                     {DialFailure::Kind::withdrawn, {}, {}});
}

void Connector::enqueue(Rank rank) {
  Contact& contact = contacts_[rank];
  if (contact.not_before > clock_.awake()) {
    contact.state = Contact::State::delayed;
    delayed_.emplace(contact.not_before, rank);
  } else {
    contact.state = Contact::State::queued;
    control_queue_.insert(rank);
  }
}

void Connector::withdraw(Rank rank) {
  Contact& contact = contacts_[rank];
  if (contact.state == Contact::State::dialling) return;
  contact.state = Contact::State::idle;
  delayed_.erase({contact.not_before, rank});
  control_queue_.erase(rank);
}

void Connector::back_off(Rank rank, Duration longest) {
  Contact& contact = contacts_[rank];
  if (contact.state != Contact::State::idle) return;
  contact.backoff.note_failure();
  // Those that were turned away together must not come back together.
  const Duration delay = contact.backoff.delay(longest);
  contact.not_before = clock_.awake() + delay / 2 + delay * host_.random_nonce().front() / 512;
}

void Connector::handle_socket(Token token, bool readable) {
  if (handshakes_.handle_socket(token, readable)) note_step();
}

void Connector::accept(Caller caller) {
  note_step();
  handshakes_.accept(std::move(caller.socket), caller.knock.has_value(), host_.random_nonce());
}

void Connector::handle_listener() {
  for (unsigned i = 0; i < Caller::most_in_a_turn && is_accepting_; ++i) {
    SocketBudget::Ticket ticket = sockets_.take(config_.sockets.data_for_callers());
    Opened opened = ticket ? host_.accept() : Opened{};
    if (!ticket || opened.error != 0) host_.set_accepting(is_accepting_ = false);
    if (opened.error != 0) note_shortage(DialFailure::of(opened.error, {}));
    if (!opened.socket) return;
    opened.socket->ticket = std::move(ticket);
    std::optional<Caller> caller = Caller::from(std::move(opened.socket));
    if (caller && caller->is_for_health()) {
      host_.tell_health([caller = std::move(*caller)](
                            Health& health) mutable { health.take_call(std::move(caller)); },
                        true);
    } else if (caller) {
      accept(std::move(*caller));
    }
  }
}

void Connector::note_shortage(const DialFailure& failure) {
  short_until_ = clock_.awake() + 100ms;
  client_.handle_shortage(failure.why);
}

void Connector::abandon(Rank rank, std::optional<Purpose> purpose) {
  if (purpose == Purpose::control && contacts_[rank].state != Contact::State::dialling) {
    return withdraw(rank);
  }
  handshakes_.abandon([&](const Attempt& attempt) {
    return attempt.rank == rank &&
           (purpose ? attempt.purpose == purpose : attempt.purpose <= Purpose::bulk);
  });
  if (purpose > Purpose::control) return;
  withdraw(rank);
  contacts_[rank].not_before = {};
}

void Connector::hang_up_on_everyone() {
  handshakes_.clear();
  has_hung_up_ = true;
  host_.set_accepting(is_accepting_ = false);
  delayed_.clear();
  control_queue_.clear();
  bulk_queue_.clear();
}

bool Connector::has_greeted(Rank rank) const {
  const auto awaits_answer = [&](const Attempt& attempt) {
    return attempt.was_dialled && attempt.rank == rank && attempt.purpose == Purpose::control &&
           attempt.stage == wire::Handshake::Stage::greeting && !attempt.is_waiting;
  };
  return contacts_[rank].state == Contact::State::dialling && handshakes_.count(awaits_answer) > 0;
}

bool Connector::insist_on_own_dial(Rank rank) {
  return has_greeted(rank) && !std::exchange(contacts_[rank].was_insisted_on, true);
}

std::uint32_t Connector::excess_sockets() const {
  const std::uint32_t comfortable =
      clock_.awake() < short_until_ ? sockets_.used() * 3 / 4 : config_.sockets.comfortable_data();
  return std::max(sockets_.used(), comfortable) - comfortable;
}

bool Connector::is_to_suspect(const Attempt& attempt) const {
  return attempt.was_dialled && contacts_[*attempt.rank].is_suspected;
}

void Connector::handle_turn() {
  while (!delayed_.empty() && delayed_.begin()->first <= clock_.awake()) {
    enqueue(delayed_.extract(delayed_.begin()).value().second);
  }
  if (excess_sockets() > 0) {
    // A member knocks at once, so a silent caller is most likely a stranger.
    handshakes_.evict([this](const Attempt& attempt) {
      if (attempt.was_dialled) return is_to_suspect(attempt) && attempt.age > 250ms;
      const bool is_silent = attempt.stage == wire::Handshake::Stage::knock;
      return attempt.age > (is_silent ? 100ms : 2s);
    });
  }

  const auto are_waiting = [this] { return !control_queue_.empty() || !bulk_queue_.empty(); };
  if (!is_accepting_ && !has_hung_up_ && !is_exhausted() && clock_.awake() >= short_until_) {
    host_.set_accepting(is_accepting_ = true);
  }

  bool must_recheck = is_exhausted();
  bool has_more = false;
  if (are_waiting()) {
    std::size_t young = handshakes_.count([this](const Attempt& attempt) {
      return attempt.was_dialled && attempt.age < place_in_window &&
             !contacts_[*attempt.rank].is_suspected;
    });
    const std::size_t most = std::min(young + dials_in_a_turn, window);
    while (are_waiting() && young < most &&
           (start_next() || (handshakes_.time_out_early() && start_next())))
      ++young;
    has_more = are_waiting() && young == most && most < window;
    // A full window opens when a dial ends, which starts a turn anyway.
    must_recheck =
        must_recheck || (are_waiting() && (young < window || handshakes_.dials() < window));
  }
  deadline_ = delayed_.empty() ? never : delayed_.begin()->first;
  if (must_recheck) deadline_ = std::min(deadline_, clock_.awake() + recheck_period);
  if (has_more) deadline_ = clock_.awake();
}

bool Connector::start_next() {
  // Dials leave sockets for callers, or two ranks could each turn the other away for ever.
  const std::uint32_t all = config_.sockets.data;
  const bool has_its_share = handshakes_.dials() >= all / 4;
  SocketBudget::Ticket ticket = sockets_.take(has_its_share             ? all / 2
                                              : handshakes_.dials() > 0 ? all * 7 / 8
                                                                        : all);
  if (!ticket) return false;
  bulk_goes_next_ = !bulk_goes_next_;
  if (control_queue_.empty() || (bulk_goes_next_ && !bulk_queue_.empty())) {
    const auto [rank, is_retry] = bulk_queue_.front();
    bulk_queue_.pop_front();
    start(rank, Purpose::bulk, std::move(ticket), is_retry);
  } else {
    start(pop_control(), Purpose::control, std::move(ticket));
  }
  return true;
}

Rank Connector::pop_control() {
  auto next = control_queue_.upper_bound(last_dialled_);
  if (next == control_queue_.end()) next = control_queue_.begin();
  last_dialled_ = control_queue_.extract(next).value();
  Contact& contact = contacts_[last_dialled_];
  contact.state = Contact::State::dialling;
  contact.was_insisted_on = false;
  return last_dialled_;
}

void Connector::start(Rank rank, Purpose purpose, SocketBudget::Ticket ticket,
                      std::uint8_t is_retry) {
  const Contact& contact = contacts_[rank];
  const bool gives_way = contact.is_suspected && handshakes_.count([this](const Attempt& attempt) {
    return is_to_suspect(attempt);
  }) >= std::max(config_.sockets.data / 4, 1U);
  std::optional<Call> prepared = gives_way ? std::nullopt : client_.prepare_dial(rank, purpose);
  if (!prepared) {
    return handle_dial_failed({.target_rank = rank, .purpose = purpose},
                              {DialFailure::Kind::withdrawn, {}, Fault::at(clock_.awake())});
  }
  if (is_retry != 0) prepared->may_overtake = true;
  if (purpose == Purpose::bulk && contact.bulk_dial_failed && is_retry == 0) is_retry = 1;
  if (is_retry != 0) prepared->greeting.is_retry = is_retry;
  if (prepared->greeting.is_retry != 0) note_trouble(rank);
  call(*prepared, std::move(ticket), 0);
}

void Connector::dial_rival(const wire::Greeting& mine, Token first, bool /*is_connected*/) {
  if (mine.purpose == Purpose::urgent) return;
  const std::optional<Call> prepared = client_.prepare_dial(mine.target_rank, mine.purpose);
  if (!prepared || contacts_[mine.target_rank].is_suspected) return;
  note_trouble(mine.target_rank);
  if (SocketBudget::Ticket ticket = sockets_.take(config_.sockets.data_for_callers()))
    call({prepared->endpoint, mine,
          prepared->may_overtake || (mine.purpose == Purpose::bulk && mine.is_retry != 0)},
         std::move(ticket), first);
}

void Connector::ask_about_call(const wire::Greeting& mine, Token rival) {
  if (contacts_[mine.target_rank].is_suspected) return;
  host_.tell_health(
      [rank = mine.target_rank, rival](Health& health) { health.ask_about_call(rank, rival); },
      true);
}

void Connector::call(const Call& call, SocketBudget::Ticket ticket, Token first) {
  note_step();
  const Rank rank = call.greeting.target_rank;
  const std::uint64_t life = call.greeting.target_life;
  const bool may_stripe =
      call.greeting.purpose == Purpose::bulk && call.greeting.sender.cards != wire::Cards{};
  if (may_stripe) host_.tell_health([rank](Health& health) { health.note_tiles(rank); }, true);
  auto [route, link] = may_stripe ? routes_.choose_for_tiles(rank, life)
                                  : RouteTable::Choice{routes_.route_to(rank, life)};
  link.is_relayed = route.kind == Route::Kind::detour;
  Handshakes::Way way = open(route, call.endpoint, call.greeting,
                             [this](const wire::Endpoint& at) { return host_.dial(at); });
  way.may_overtake = call.may_overtake;
  if (way.opened.socket) {
    way.opened.socket->ticket = std::move(ticket);
    way.opened.socket->link = std::move(link);
  }
  const Token dial = handshakes_.dial(std::move(way), {call.greeting}, host_.random_nonce(), first);
  if (route.kind == Route::Kind::call_back)
    host_.tell_health(
        [=, card = route.far_card](Health& health) { health.ask_for_call(rank, dial, card); },
        true);
}

void Connector::set_route(const wire::Member& peer, const Route& route) {
  routes_.set_route(peer, route);
  handshakes_.give_way(peer.rank);
  withdraw(peer.rank);
  contacts_[peer.rank].not_before = {};
}

void Connector::note_trouble(Rank rank) {
  if (rank == config_.rank || contacts_[rank].is_suspected) return;
  routes_.drop_stripes(rank);
  host_.tell_health([rank](Health& health) { health.note_trouble(rank); }, true);
}

void Connector::handle_greeted(Greeted greeted) {
  if (greeted.was_dialled() && greeted.mine.purpose == Purpose::control) {
    contacts_[greeted.mine.target_rank].state = Contact::State::idle;
  }
  if (greeted.was_dialled() && greeted.mine.purpose == Purpose::bulk)
    contacts_[greeted.mine.target_rank].bulk_dial_failed = false;
  if (greeted.was_dialled() && greeted.mine.is_retry != 0)
    host_.tell_health(
        [rank = greeted.mine.target_rank](Health& health) { health.note_overtaking(rank); }, true);
  client_.handle_greeted(std::move(greeted));
}

void Connector::handle_dial_failed(const wire::Greeting& mine, const DialFailure& failure) {
  const Rank rank = mine.target_rank;
  Contact& contact = contacts_[rank];
  if (failure.kind == DialFailure::Kind::local) note_shortage(failure);
  if (mine.purpose == Purpose::bulk && failure.has_ended())
    contact.bulk_dial_failed = failure.is_fault();
  if (mine.purpose == Purpose::control && failure.has_ended()) {
    contact.state = Contact::State::idle;
    back_off(rank, failure.kind == DialFailure::Kind::busy ? stretch(500ms) : config_.pace());
  }
  client_.handle_dial_failed(mine, failure);
}

}  // namespace landfall::protocol

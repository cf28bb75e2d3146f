// How sessions begin: judging greetings and answers, and telling processes of one rank apart.

#include <fmt/format.h>

#include <bit>

#include "protocol/bulk/bulk.hpp"
#include "protocol/health/health.hpp"
#include "protocol/messaging/messaging.hpp"
#include "protocol/session/connector.hpp"
#include "protocol/session/endings.hpp"
#include "protocol/session/links.hpp"
#include "protocol/session/sessions.hpp"
#include "protocol/session/signs.hpp"
#include "protocol/session/views.hpp"
#include "protocol/session/watchlist.hpp"
#include "protocol/urgent/pipes.hpp"

namespace landfall::protocol {

using wire::Purpose;
using wire::Verdict;

constexpr const char* is_retired = "its process has ended or is being replaced, says the job's log";

Sessions::Sessions(const NodeContext& context, Links& links, Connector& connector,
                   Messaging& messaging, Watchlist& watchlist, Views& views, Signs& signs,
                   Endings& endings, Pipes& pipes)
    : context_(context),
      links_(links),
      connector_(connector),
      messaging_(messaging),
      watchlist_(watchlist),
      views_(views),
      signs_(signs),
      endings_(endings),
      pipes_(pipes),
      tile_troubles_(context.config) {}

void Sessions::start() {
  for (Rank rank = 0; rank < context_.size(); ++rank) {
    if (!context_.peers.member_of(rank).is_vacancy()) continue;
    Peer& peer = context_.peer(rank);
    set_state(peer, PeerState::lost);
    peer.cause = make_cause(ErrorCode::peer_lost, std::string(lost_prefix) + is_retired);
    messaging_.inbox().matcher().sets().note_change(peer.rank());
  }
}

std::optional<Connector::Call> Sessions::prepare_dial(Rank rank, Purpose purpose) {
  const Peer& peer = context_.peer(rank);
  const bool is_retry = purpose == Purpose::control && peer.link && peer.link->is_stalled;
  const bool is_wanted = purpose != Purpose::control
                             ? peer.is_live()
                             : (!peer.link || is_retry) && links_.is_wanted(peer);
  if (!is_wanted || closed_) return std::nullopt;
  watchlist_.attend(rank);
  return Connector::Call{peer.member.endpoint,
                         {.sender = context_.self().member,
                          .target_life = peer.member.life,
                          .session = peer.session,
                          .target_rank = rank,
                          .job_size = context_.size(),
                          .purpose = purpose,
                          .is_retry = std::uint8_t{is_retry || (purpose == Purpose::control &&
                                                                peer.stall.has_faults())}},
                         is_retry};
}

wire::Letter Sessions::answer(const wire::Greeting& greeting) {
  wire::Greeting answer{.sender = context_.self().member,
                        .target_rank = greeting.sender.rank,
                        .job_size = context_.size(),
                        .purpose = greeting.purpose};
  if (greeting.purpose == Purpose::status && !is_replaced_) {
    const auto question = static_cast<wire::Question>(greeting.session);
    if (question == wire::Question::copies) {
      if (is_closing()) answer.verdict = Verdict::left;
      return {answer, handovers_.list ? handovers_.list() : ""};
    }
    if (question != wire::Question::status)
      return {answer, context_.host.answer_observer(question)};
    return {answer, context_.host.status_report(context_.reporter.snapshot())};
  }
  if (greeting.purpose == Purpose::handover) return answer_handover(greeting, answer);
  if (greeting.purpose == Purpose::urgent) return {pipes_.answer(greeting, answer)};
  answer.verdict = judge(greeting, answer);
  if (answer.verdict == Verdict::running) return {answer, members()};
  if (answer.verdict == Verdict::lost) {
    // This may overtake the loss notice, and only this end may know the cause.
    const CauseRef& cause = context_.peer(greeting.sender.rank).cause;
    const bool says_why = cause && cause->text.starts_with(lost_prefix);
    return {answer, says_why ? cause->text.substr(lost_prefix.size(), wire::max_reason_bytes) : ""};
  }
  if (greeting.purpose != Purpose::fence) return {answer};
  // The caller's `join` may return on this answer, so no completion may be left to follow it.
  context_.ledger.deliver(context_.host);
  if (answer.verdict == Verdict::wrong_peer) return {answer};
  answer.session = messaging_.revocations().count();
  answer.target_life =
      endings_.rest_of_leases(greeting.sender.rank, std::bit_cast<wire::Doubt>(greeting.session)) /
      1ms;
  answer.is_retry = views_.has_met_a_keeper() ? 1 : 0;
  wire::Letter letter{answer};
  letter.enclose(standings());
  return letter;
}

/// It changes no session, so the program notices nothing.
wire::Letter Sessions::answer_handover(const wire::Greeting& greeting, wire::Greeting answer) {
  const wire::Member& sender = greeting.sender;
  if (end_cause_ || greeting.target_life != context_.self().member.life ||
      sender.rank >= context_.size()) {
    answer.verdict = Verdict::wrong_peer;
  } else if (context_.peers.member_of(sender.rank).supersedes(sender)) {
    answer.verdict = Verdict::replaced;
  } else if (!handovers_.find) {
    answer.verdict = Verdict::not_yet;
  } else if (std::optional<std::string> found = handovers_.find(sender.rank, greeting.session)) {
    answer.verdict = Verdict::running;
    return {answer, std::move(*found)};
  }
  return {answer};
}

const wire::Member& Sessions::newest_process_of(const Peer& peer) const {
  const auto joiner = joiners_.find(peer.rank());
  return joiner != joiners_.end() && joiner->second.supersedes(peer.member) ? joiner->second
                                                                            : peer.member;
}

std::string Sessions::members() {
  std::string bytes;
  for (const Peer& peer : context_.peers.look_at_all())
    bytes.append(reinterpret_cast<const char*>(&peer.member), sizeof peer.member);
  return bytes;
}

std::vector<wire::Standing> Sessions::standings() {
  std::vector<wire::Standing> standings;
  for (const Peer& peer : context_.peers.look_at_all()) {
    if (peer.member.is_changed() || peer.has_left)
      standings.push_back({peer.member, peer.has_left ? 1U : 0U});
  }
  return standings;
}

Verdict Sessions::judge(const wire::Greeting& greeting, wire::Greeting& answer) {
  const wire::Member& self = context_.self().member;
  const bool wants_roster =
      greeting.purpose == Purpose::join || greeting.purpose == Purpose::roster;
  // Its roster is out of date, and its word would pass for that of the process that holds its rank.
  if (is_replaced_ && (wants_roster || greeting.purpose == Purpose::fence))
    return Verdict::wrong_peer;
  if (wants_roster) return is_closing() ? Verdict::left : Verdict::running;
  if (greeting.job_size != context_.size() || greeting.sender.rank >= context_.size() ||
      greeting.target_rank != self.rank || greeting.purpose > Purpose::fence) {
    return Verdict::wrong_peer;
  }
  if (greeting.purpose == Purpose::fence) return judge_fence(greeting);
  if (!learn(greeting.sender)) return Verdict::replaced;
  if (greeting.target_life != self.life) return Verdict::wrong_peer;
  return judge_session(context_.peer(greeting.sender.rank), greeting, answer);
}

/// A fence ends old processes. The replacement becomes known only when its roll call is over, so
/// that no readmission waits for that, or crowds it out.
Verdict Sessions::judge_fence(const wire::Greeting& greeting) {
  const wire::Member& sender = greeting.sender;
  const wire::FenceRequest request{greeting.is_retry};
  // A vacancy stands for the keeper or the user here.
  if (request == wire::FenceRequest::abort)
    return sender.is_vacancy() || learn(sender) ? Verdict::accepted : Verdict::replaced;
  if (request == wire::FenceRequest::question)
    return is_closing() ? Verdict::left : Verdict::accepted;
  if (!sender.is_changed()) return Verdict::wrong_peer;
  // The report comes only after the answer. With this, one call is enough for a lone replacement.
  learn(wire::vacancy_behind(sender));
  note_joiner(sender, context_.wall_time());
  if (request == wire::FenceRequest::introduction) learn(sender);
  if (request == wire::FenceRequest::call_back) {
    for (const wire::Endpoint& at : wire::endpoints_of(sender, context_.self().member))
      context_.tell_health([at](Health& health) { health.call_joiner(at); });
  }
  return is_closing() ? Verdict::left : Verdict::accepted;
}

void Sessions::note_joiner(const wire::Member& member, Time heard_at) {
  if (member.supersedes(newest_process_of(context_.peer(member.rank))))
    joiners_[member.rank] = member;
  if (!member.is_vacancy())
    context_.tell_health([=](Health& health) { health.note_newcomer(member, heard_at); });
}

wire::Acknowledgement Sessions::acknowledgement() const {
  return {messaging_.revocations().count(), endings_.rest_of_leases(false) == 0s,
          endings_.rest_of_leases(true) == 0s};
}

Verdict Sessions::judge_session(Peer& peer, const wire::Greeting& greeting,
                                wire::Greeting& answer) {
  const std::uint64_t theirs = greeting.session;
  peer.is_untried = false;
  if (peer.is_live() && theirs > peer.session) lose(peer, "it gave up its session with this rank");

  answer.session = peer.session - (peer.state == PeerState::readmitting ? 1 : 0);
  if (peer.state == PeerState::lost && theirs > peer.session) {
    // A replaced process will never readmit anybody, so nobody may be told to wait for it.
    if (end_cause_) return is_closing() ? Verdict::left : Verdict::wrong_peer;
    if (std::exchange(peer.session_offered, theirs) < theirs)
      announce(PeerEvent::Kind::ready, peer);
    return handler_ || views_.are_used() ? Verdict::not_yet : Verdict::unattended;
  }
  if (peer.state == PeerState::left && theirs != peer.session) {
    return is_closing() ? Verdict::left : Verdict::lost;
  }
  if (peer.state == PeerState::lost || theirs < peer.session) return Verdict::lost;

  if (greeting.purpose == Purpose::bulk) {
    if (greeting.is_retry != 0)
      tile_troubles_.note_retry(peer.rank(), greeting.is_retry * wire::retry_unit, context_.now());
    return peer.is_live() ? Verdict::accepted : Verdict::busy;
  }
  if (greeting.is_retry != 0) peer_repairs_.note_call(peer, context_.now());
  // Of two crossing dials, the lower rank's is kept.
  if ((greeting.is_retry == 0 && links_.insist_on_own_link(peer)) ||
      (context_.self().rank() < peer.rank() && connector_.insist_on_own_dial(peer.rank()))) {
    return Verdict::crossed;
  }
  if (peer.state == PeerState::readmitting) {
    peer.session = theirs;
    begin(peer);
  }
  take_control_answer(peer, Verdict::accepted);
  return Verdict::accepted;
}

void Sessions::handle_greeted(Greeted greeted) {
  const Purpose purpose = greeted.mine.purpose;
  if (purpose == Purpose::fence) {
    if (wire::FenceRequest{greeted.theirs.is_retry} == wire::FenceRequest::abort &&
        greeted.mine.verdict == Verdict::accepted) {
      context_.tell_health([status = static_cast<int>(greeted.theirs.session)](Health& health) {
        health.abort(status);
      });
    }
    for (const wire::Member& vacancy : wire::Letter{{}, greeted.report}.enclosed<wire::Member>()) {
      if (vacancy.is_vacancy() && vacancy.rank < context_.size()) learn(vacancy);
    }
  }
  if (purpose == Purpose::handover && handovers_.take && !greeted.report.empty())
    handovers_.take(greeted.theirs.sender.rank, greeted.theirs.session, greeted.report);
  if (purpose == Purpose::status && handovers_.warn &&
      greeted.theirs.session == static_cast<std::uint64_t>(wire::Question::copies)) {
    handovers_.warn(greeted.report);
  }
  if (purpose == Purpose::urgent) return pipes_.handle_greeted(std::move(greeted));
  if (purpose > Purpose::bulk) return;
  Peer& peer = context_.peer(greeted.mine.target_rank);
  watchlist_.attend(peer.rank());
  const auto refuse = [&](const std::string& why) {
    if (purpose == Purpose::control) connector_.back_off(peer.rank(), context_.config.pace());
    handle_dial_failed(greeted.mine,
                       {DialFailure::Kind::refused, why, Fault::at(greeted.began.awake)});
  };
  if (greeted.theirs.sender.rank != peer.rank()) {
    return refuse(fmt::format("rank {} has its address", greeted.theirs.sender.rank));
  }
  const bool is_usable = !greeted.was_dialled() || take_answer(peer, greeted);
  // A process that has been replaced answers so, and will never answer otherwise.
  if (greeted.was_dialled() && greeted.theirs.verdict == Verdict::wrong_peer &&
      greeted.mine.target_life == peer.member.life) {
    return refuse("the process there does not hold that rank");
  }
  if (greeted.theirs.sender.life == peer.member.life) {
    signs_.note(peer, Health::Sign::Kind::round_trip, greeted.began.wall);
  }
  const wire::Greeting mine = greeted.mine;
  const Duration took = context_.now() - greeted.began.awake;
  if (purpose == Purpose::bulk) {
    if (!is_usable) return handle_dial_failed(mine, {DialFailure::Kind::busy, {}, {}});
    hand_to_bulk(std::move(greeted));
    return handle_dial_step(mine, took);
  }
  if (is_usable) {
    peer.stall.note_new_connection(greeted.began.awake, greeted.connection.socket().round_trip(),
                                   context_.now(), context_.config);
    links_.attach(peer, std::move(greeted.connection), greeted.was_dialled());
    peer.link->first_round_trip = took;
    handle_dial_step(mine, took);
    connector_.abandon(peer.rank(), Purpose::control);
    // The peer's `sync` came with its answer, so this node's own can take the first messages along.
    if (greeted.was_dialled()) links_.handle_socket(peer.link->token(), true);
    return;
  }
  // A peer that readmits this node calls it, so there is no hurry to ask again.
  unsigned paces = peer.unadmitted ? 8 : 1;
  // The whole job may be calling a replacement that still waits, and would hold it up further.
  if (greeted.theirs.verdict == Verdict::joining && peer.member.generation > 0)
    paces = std::clamp<unsigned>(context_.size() / 16, 1, 20);
  connector_.back_off(peer.rank(), paces * context_.config.pace());
  links_.mark_dirty(peer);
}

void Sessions::hand_to_bulk(Greeted greeted) {
  context_.host.tell_bulk([rank = greeted.mine.target_rank, pulls = greeted.was_dialled(),
                           connection = greeted.connection.hand_over()](Bulk& bulk) mutable {
    if (pulls) return bulk.puller().add_stream(rank, std::move(connection));
    bulk.supplier().add_stream(rank, std::move(connection));
  });
}

void Sessions::handle_shortage(const std::string& why) {
  shortage_ = why;
  short_at_ = context_.now();
  context_.reporter.warn_rarely("cannot open a connection: " + why);
}

void Sessions::handle_dial_step(const wire::Greeting& mine, Duration took) {
  // After a quick step, the next comes before the next tick, or not at all.
  if (took < context_.config.pace() / 2 || mine.purpose == Purpose::urgent) return;
  const Rank rank = mine.target_rank;
  if (mine.purpose == Purpose::control)
    return context_.peer(rank).stall.note_step(context_.now(), took, context_.config);
  tile_troubles_.note_step(rank, took, context_.now());
  context_.host.tell_bulk([rank, took](Bulk& bulk) { bulk.puller().handle_dial_step(rank, took); });
}

void Sessions::handle_dial_failed(const wire::Greeting& mine, const DialFailure& failure) {
  if (mine.purpose == Purpose::urgent) return pipes_.handle_dial_failed(mine.target_rank, failure);
  Peer& peer = context_.peer(mine.target_rank);
  if (failure.kind == DialFailure::Kind::busy) handle_dial_step(mine, 2 * context_.config.pace());
  if (mine.purpose == Purpose::bulk) {
    return context_.host.tell_bulk([rank = peer.rank(), failure, now = context_.now()](Bulk& bulk) {
      if (failure.is_fault())
        return bulk.puller().handle_dial_fault(rank, failure.fault, now, failure.why,
                                               failure.has_ended());
      bulk.puller().handle_dial_deferred(rank);
    });
  }
  links_.mark_dirty(peer);
  // A firewall refuses too. That is worth waiting out only for a confirmation.
  const bool is_ending = is_closing() ? peer.has_left || !peer.stream.unsettled()
                                      : peer.has_left && !peer.out.has_unconfirmed();
  if (failure.kind == DialFailure::Kind::refused && is_ending) {
    lose(peer, "its process is gone (" + failure.why + ")");
  } else if (failure.is_fault()) {
    links_.note_fault(peer, failure.fault, failure.why);
    if (peer.stall.was_tolerated()) connector_.back_off(peer.rank(), 8 * context_.config.pace());
  }
}

bool Sessions::take_answer(Peer& peer, const Greeted& greeted) {
  const wire::Greeting& answer = greeted.theirs;
  const bool is_as_dialled = answer.sender.life == peer.member.life;
  // A process that is still joining is no news yet.
  if (answer.verdict != Verdict::joining) learn(answer.sender);
  if (!is_as_dialled) {
    // A readmission waits for just such a process, which will announce itself.
    const bool is_expected =
        answer.verdict == Verdict::joining && peer.state == PeerState::readmitting;
    if (answer.sender.life != peer.member.life && !is_expected)
      lose(peer, "another process has its address");
    return false;
  }
  if (greeted.mine.session != peer.session) return false;

  switch (answer.verdict) {
    case Verdict::replaced:
      be_replaced();
      return false;
    case Verdict::left:
      peer.has_left = true;
      lose(peer, "it is closing");
      return false;
    case Verdict::lost:
      if (peer.state != PeerState::readmitting) {
        lose(peer, "it has declared this rank lost" +
                       (greeted.report.empty() ? "" : ": " + greeted.report));
        return false;
      }
      peer.session = std::max(peer.session, answer.session + 1);
      break;
    case Verdict::wrong_peer:
      return false;
    case Verdict::accepted:
      if (peer.state == PeerState::readmitting) begin(peer);
      break;
    default:
      break;
  }
  if (greeted.mine.purpose == Purpose::control) take_control_answer(peer, answer.verdict);
  return answer.verdict == Verdict::accepted;
}

void Sessions::take_control_answer(Peer& peer, Verdict verdict) {
  const bool is_unattended = verdict == Verdict::unattended && peer.is_live();
  peer.unattended_since = is_unattended ? std::min(peer.unattended_since, context_.now()) : never;
  peer.unadmitted = verdict == Verdict::not_yet || verdict == Verdict::unattended;
  // Waiting for the other application is no fault of the path.
  if (peer.unadmitted || verdict == Verdict::joining) peer.stall.clear();
}

bool Sessions::learn(const wire::Member& member) {
  Peer& peer = context_.peer(member.rank);
  const Precedence precedence = precedence_of(member, peer.member);
  if (precedence != Precedence::newer) return precedence == Precedence::same;
  if (context_.is_self(peer)) {
    be_replaced();
    return true;
  }
  // The first process of a rank that this node knew to be vacant ends nobody.
  if (!peer.member.is_vacancy() || wire::vacancy_behind(member).supersedes(peer.member))
    endings_.note_end(peer.member, peer.is_live());
  member.is_vacancy() ? vacate(peer, member) : replace(peer, member);
  context_.tell_health([=](Health& health) { health.learn(member); });
  return true;
}

/// A readmission that is under way goes on, and waits for the rank's next process.
void Sessions::vacate(Peer& peer, const wire::Member& vacancy) {
  // The old process must hear that it is retired. A loss notice could overtake that news.
  if (peer.is_live()) lose(peer, is_retired, /*send_notice=*/false);
  disconnect(peer);
  peer.member.life = vacancy.life;
  peer.member.generation = vacancy.generation;
  peer.session_offered = 0;
  peer.is_untried = false;
}

void Sessions::replace(Peer& peer, const wire::Member& member) {
  const bool was_readmitting = peer.state == PeerState::readmitting;
  peer.has_left = false;
  views_.handle_restart(peer);
  // The old process must hear that it is replaced. A loss notice could overtake that news.
  if (peer.is_live()) lose(peer, "it was restarted", /*send_notice=*/false);
  disconnect(peer);
  peer.member = member;
  peer.session = was_readmitting ? 1 : 0;
  peer.session_offered = 1;
  peer.is_untried = true;
  if (was_readmitting) {
    watchlist_.restart(peer.rank());  // The silence so far was not this process's.
  } else {
    set_state(peer, PeerState::lost);
    peer.cause = make_cause(ErrorCode::peer_lost, "it was restarted, and has not been readmitted");
    // If it had left, receives from sets are still waiting, and must not get the new life's
    // messages.
    messaging_.fail_operations_of(peer, peer.cause, true);
  }
  messaging_.revocations().handle_restart(peer.rank());
  if (!end_cause_) announce(PeerEvent::Kind::ready, peer);
  if (was_readmitting) begin_without_a_call(peer);
}

void Sessions::readmit(Operation& operation) {
  Peer& peer = context_.peer(operation.peer());
  if (end_cause_ || peer.state == PeerState::left) {
    messaging_.set_failure(operation, end_cause_ ? end_cause_ : peer.cause);
  }
  if (operation.failure || peer.is_live()) return context_.ledger.complete(operation);

  messaging_.await_session(operation);
  begin_readmission(peer);
}

void Sessions::begin_readmission(Peer& peer) {
  if (peer.state == PeerState::readmitting) return;
  set_state(peer, PeerState::readmitting);
  peer.session = std::max(peer.session + 1, peer.session_offered);
  if (!begin_without_a_call(peer)) links_.mark_dirty(peer);
}

/// A replacement starts in session with every rank, as a founder does. A view needs all those
/// sessions, and a call for each would be a storm. The program's own `readmit` wants an answer.
bool Sessions::begin_without_a_call(Peer& peer) {
  if (!std::exchange(peer.is_untried, false) || !views_.are_used() || end_cause_ ||
      messaging_.has_operations_with(peer) || messaging_.has_leftovers(peer.rank()))
    return false;
  begin(peer, /*is_connected=*/false);
  return true;
}

void Sessions::begin(Peer& peer, bool is_connected) {
  set_state(peer, PeerState::live);
  peer.cause = nullptr;
  peer.stall.clear();
  announce(PeerEvent::Kind::readmitted, peer);
  messaging_.begin_session(peer);
  // They are owed from now on, even if this connection dies and no message needs another.
  if (is_connected) messaging_.revocations().tell(peer);
  views_.handle_readmission();
}

}  // namespace landfall::protocol

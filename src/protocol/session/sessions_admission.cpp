// How sessions begin: judging greetings and answers, and telling processes of one rank apart.

#include "protocol/engine.hpp"
#include "protocol/session/sessions.hpp"

namespace landfall::protocol {

using wire::Purpose;
using wire::Verdict;

bool Sessions::may_dial(const Peer& peer) const {
  if (closed_ || peer.state == PeerState::lost) return false;
  return !peer.link || engine_.liveness().is_overdue(peer);
}

wire::Greeting Sessions::greet(const Peer& peer, Purpose purpose) const {
  return {.sender = engine_.self().member,
          .target_life = peer.member.life,
          .session = peer.session,
          .target_rank = peer.rank(),
          .job_size = engine_.size(),
          .purpose = purpose};
}

wire::Greeting Sessions::answer(const wire::Greeting& greeting, std::string& report) {
  wire::Greeting answer{.sender = engine_.self().member,
                        .target_rank = greeting.sender.rank,
                        .job_size = engine_.size(),
                        .purpose = greeting.purpose,
                        .is_answer = 1};
  if (greeting.purpose == Purpose::status) {
    report = engine_.host().status_report(engine_.snapshot());
    return answer;
  }
  answer.verdict = judge(greeting, answer);
  if (answer.verdict == Verdict::running) report = members(false);
  if (answer.verdict == Verdict::accepted && greeting.purpose == Purpose::fence)
    report = members(true);
  return answer;
}

std::string Sessions::members(bool only_restarted) {
  std::string bytes;
  for (const Peer& peer : engine_.peers()) {
    if (only_restarted && peer.member.generation == 0) continue;
    bytes.append(reinterpret_cast<const char*>(&peer.member), sizeof peer.member);
  }
  return bytes;
}

Verdict Sessions::judge(const wire::Greeting& greeting, wire::Greeting& answer) {
  const wire::Member& self = engine_.self().member;
  if (greeting.purpose == Purpose::join || greeting.purpose == Purpose::roster) {
    return is_closing() ? Verdict::left : Verdict::running;
  }
  if (greeting.job_size != engine_.size() || greeting.sender.rank >= engine_.size() ||
      greeting.target_rank != self.rank || greeting.purpose > Purpose::fence) {
    return Verdict::wrong_peer;
  }
  Peer& peer = engine_.peer(greeting.sender.rank);
  const bool is_current =
      greeting.purpose == Purpose::fence ? learn(greeting.sender) : meet(greeting.sender);
  answer.known_generation = peer.member.generation;
  if (!is_current) return Verdict::replaced;
  if (greeting.purpose == Purpose::fence) {
    // A readmission that was waiting for the old process has an answer now.
    engine_.liveness().note_heard(peer);
    return is_closing() ? Verdict::left : Verdict::accepted;
  }
  if (greeting.target_life != self.life) return Verdict::wrong_peer;
  return judge_session(peer, greeting, answer);
}

Verdict Sessions::judge_session(Peer& peer, const wire::Greeting& greeting,
                                wire::Greeting& answer) {
  const std::uint64_t theirs = greeting.session;
  if (peer.is_live() && theirs > peer.session) lose(peer, "it gave up its session with this rank");

  answer.session = peer.session - (peer.state == PeerState::readmitting ? 1 : 0);
  if (peer.state == PeerState::lost && theirs > peer.session) {
    // A replaced process will never readmit anybody, so nobody may be told to wait for it.
    if (end_cause_) return is_closing() ? Verdict::left : Verdict::wrong_peer;
    if (std::exchange(peer.session_offered, theirs) < theirs)
      announce(PeerEvent::Kind::ready, peer);
    return Verdict::not_yet;
  }
  if (peer.state == PeerState::left && theirs != peer.session) {
    return is_closing() ? Verdict::left : Verdict::lost;
  }
  if (peer.state == PeerState::lost || theirs < peer.session) return Verdict::lost;

  if (greeting.purpose == Purpose::bulk) return peer.is_live() ? Verdict::accepted : Verdict::busy;
  // Of two crossing dials, the lower rank's is kept.
  if (engine_.self().rank() < peer.rank() && engine_.dialler().insist_on_own_dial(peer)) {
    return Verdict::crossed;
  }
  if (peer.state == PeerState::readmitting) {
    peer.session = theirs;
    begin(peer);
  }
  set_unadmitted(peer, false);
  engine_.liveness().note_greeted(peer);
  return Verdict::accepted;
}

bool Sessions::handle_answer(Peer& peer, const wire::Greeting& answer, Purpose purpose,
                             std::uint64_t session) {
  const bool is_as_dialled = answer.sender.life == peer.member.life;
  // A process that is still joining does not know its generation yet.
  if (answer.verdict != Verdict::joining) meet(answer.sender);
  if (!is_as_dialled) {
    if (answer.sender.life != peer.member.life) lose(peer, "another process has its address");
    return false;
  }
  if (session != peer.session) return false;

  switch (answer.verdict) {
    case Verdict::replaced:
      be_replaced(answer.known_generation);
      return false;
    case Verdict::left:
      peer.reputation.departed = true;
      lose(peer, "it is closing");
      return false;
    case Verdict::lost:
      if (peer.state != PeerState::readmitting) {
        lose(peer, "it has declared this rank lost");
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
  if (purpose == Purpose::control) {
    set_unadmitted(peer, answer.verdict == Verdict::not_yet);
    engine_.liveness().note_heard(peer);
  }
  return answer.verdict == Verdict::accepted;
}

bool Sessions::learn(const wire::Member& member) {
  Peer& peer = engine_.peer(member.rank);
  if (member.generation <= peer.member.generation) {
    return member.generation == peer.member.generation && member.life == peer.member.life;
  }
  if (engine_.is_self(peer)) {
    be_replaced(member.generation);
  } else {
    replace(peer, member);
  }
  return true;
}

/// A process that died while joining may be known only to ranks that its successor could not reach,
/// which then took the same generation. Of two such, the first that is seen to have joined wins.
bool Sessions::meet(const wire::Member& member) {
  Peer& peer = engine_.peer(member.rank);
  const bool is_rival = member.generation == peer.member.generation && member.generation > 0 &&
                        member.life != peer.member.life && !engine_.is_self(peer);
  if (is_rival && !peer.was_met) replace(peer, member);
  if (!learn(member)) return false;
  peer.was_met = true;
  return true;
}

void Sessions::replace(Peer& peer, const wire::Member& member) {
  const bool was_readmitting = peer.state == PeerState::readmitting;
  peer.reputation.departed = false;
  if (peer.is_live()) lose(peer, "it was restarted");
  const Vitals vitals = peer.vitals;
  disconnect(peer);
  if (was_readmitting) peer.vitals = vitals;  // The wait for it keeps its deadline.
  peer.member = member;
  peer.was_met = false;
  peer.session = was_readmitting ? 1 : 0;
  peer.session_offered = 1;
  if (!was_readmitting) {
    set_state(peer, PeerState::lost);
    peer.cause = make_cause(ErrorCode::peer_lost, "it was restarted, and has not been readmitted");
    // If it had left, receives from sets are still waiting, and must not get the new life's
    // messages.
    engine_.messaging().fail_operations_of(peer, peer.cause, true);
  }
  engine_.revocations().handle_restart(peer.rank());
  engine_.overlay().note_restart(peer);
  if (!end_cause_) announce(PeerEvent::Kind::ready, peer);
}

void Sessions::readmit(Operation& operation) {
  Peer& peer = engine_.peer(operation.peer());
  if (end_cause_ || peer.state == PeerState::left) {
    engine_.messaging().set_failure(operation, end_cause_ ? end_cause_ : peer.cause);
  }
  if (operation.failure || peer.is_live()) return engine_.ledger().complete(operation);

  engine_.messaging().await_session(operation);
  if (peer.state == PeerState::readmitting) return;
  set_state(peer, PeerState::readmitting);
  peer.session = std::max(peer.session + 1, peer.session_offered);
  engine_.links().mark_dirty(peer);
}

void Sessions::set_unadmitted(Peer& peer, bool unadmitted) {
  if (std::exchange(peer.unadmitted, unadmitted) != unadmitted) engine_.overlay().note_change();
}

void Sessions::begin(Peer& peer) {
  set_state(peer, PeerState::live);
  peer.cause = nullptr;
  // However long the readmission took, the new session gets a whole timeout.
  peer.vitals = {.watched = peer.vitals.watched};
  announce(PeerEvent::Kind::readmitted, peer);
  engine_.messaging().begin_session(peer);
}

}  // namespace landfall::protocol

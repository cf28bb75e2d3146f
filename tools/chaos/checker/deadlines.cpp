#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {
namespace {

/// "At once", with room for a busy machine.
constexpr Micros at_once_us = second;

class DeadlineCheck {
 public:
  DeadlineCheck(Inquiry& inquiry, const std::vector<Posted>& failed_sends, const Life& life)
      : inquiry_(inquiry),
        life_(life),
        pauses_(inquiry.timeline.pauses(life)),
        failed_sends_(failed_sends) {
    for (Rank peer = 0; peer <= inquiry.history.lives.back().rank; ++peer) {
      outages_.push_back(inquiry.timeline.outages(life, peer));
      not_awaiting_.push_back(pauses_and_absences(peer));
    }
    add_sessions_ended_by_peers();
  }

  void check(const Operation& operation) {
    const Posted posted{&life_, &operation};
    const Micros end_us = inquiry_.end_us(posted);
    const Micros took_us = end_us - operation.posted_us;
    if (operation.kind == Call::refused || (operation.ok() && took_us < error_deadline_us)) return;
    if (operation.expected == ErrorCode::peer_lost &&
        time_outside(pauses_, operation.posted_us, end_us) > at_once_us) {
      inquiry_.violation("sticky_failure", posted, "its peer was lost, so it had to fail at once");
    }
    const bool has_steps =
        is_collective(operation) || operation.kind == Call::get || (operation.style & offered) != 0;
    const Micros judged_us = has_steps ? cause_queued_us(end_us) : end_us;
    const Wait wait = longest_wait(posted, judged_us);
    judge_wait(posted, wait);
    if (judged_us < end_us && !is_too_long(wait) && is_too_long(longest_wait(posted, end_us)))
      inquiry_.unjudged.insert(&operation);
  }

 private:
  /// For a peer that could not answer.
  struct Wait {
    Micros length_us = 0;
    Rank peer = 0;
  };

  [[nodiscard]] bool is_too_long(Wait wait) const {
    return wait.length_us > inquiry_.timeline.deadline_us() + inquiry_.clock_error_us;
  }

  /// A collective, a get or an offer ends in a step that the worker runs. If the worker was late,
  /// this is when the step that it ran at `time_us` may have entered its queue, plus any time for
  /// which the worker slept since.
  [[nodiscard]] Micros cause_queued_us(Micros time_us) const {
    const auto turn = std::ranges::lower_bound(life_.turns, time_us, {}, &Turn::end_us);
    const bool was_late = turn != life_.turns.end() && turn->start_us <= time_us && turn->is_late();
    if (!was_late) return time_us;
    std::vector<Span> behind = inquiry_.timeline.lateness(life_);
    append(behind, pauses_);
    return turn->recorded_us + time_outside(joined(behind), turn->recorded_us, time_us);
  }

  /// Loss is mutual: a peer that has lost this process answers nothing more, whatever the network.
  void add_sessions_ended_by_peers() {
    const Note* joined = life_.first(Happening::joined);
    if (joined == nullptr) return;
    for (const Life& other : inquiry_.history.lives) {
      for (const Note& note : other.notes) {
        if (note.kind != Happening::lost || note.peer != life_.rank ||
            note.generation != joined->generation || note.at_us < joined->at_us) {
          continue;
        }
        outages_[other.rank].push_back(
            {.start_us = note.at_us,
             .end_us = std::min(readmitted_us(other, life_.rank, note.at_us),
                                inquiry_.timeline.last_heard_us(other)),
             .replaced_us = inquiry_.timeline.successor_started_us(other),
             .gave_up = true});
      }
    }
  }

  /// A receive from several sources does not wait for one that has left.
  [[nodiscard]] std::vector<Span> pauses_and_absences(Rank peer) const {
    std::vector<Span> spans = pauses_;
    bool absent = false;
    for (const Note& note : life_.notes) {
      if (note.peer != peer) continue;
      if (absent) spans.back().end_us = note.at_us;
      absent = note.kind == Happening::left;
      if (absent) spans.push_back({note.at_us, never});
    }
    return joined(spans);
  }

  [[nodiscard]] std::vector<Rank> known_ranks_in(RankSet set) const {
    std::vector<Rank> peers = ranks_in(set);
    std::erase_if(peers, [&](Rank peer) { return peer >= outages_.size(); });
    return peers;
  }

  /// Once it has matched, a receive from a set involves one source. It may have matched as soon as
  /// its message was sent.
  [[nodiscard]] Micros involves_until_us(Posted posted, Rank peer) const {
    if (posted->kind == Call::contribute && posted->tag != peer)
      return owner_heard_until_us(posted);
    if (posted->kind != Call::receive || posted->peer == peer) return never;
    if (!posted->ok()) return failed_match_sent_us(posted);
    const auto send = inquiry_.sends.find(posted->message);
    return send == inquiry_.sends.end() ? never : send->second->posted_us;
  }

  /// A contribution names only the owner, who alone can tell it that another contributor is lost.
  [[nodiscard]] Micros owner_heard_until_us(Posted posted) const {
    Micros until_us = never;
    for (const Outage& outage : outages_.at(posted->tag)) {
      if (posted->posted_us < std::min(outage.end_us, outage.replaced_us))
        until_us = std::min(until_us, outage.start_us);
    }
    return until_us;
  }

  /// A receive that fails after matching tells its message's source and size, but not its id. The
  /// last such send that did not succeed is the one that excuses least.
  [[nodiscard]] Micros failed_match_sent_us(Posted receive) const {
    std::optional<Micros> sent_us;
    if (receive->size == 0) return never;
    for (const Posted send : failed_sends_) {
      if (send.life->rank == receive->peer && send->tag == receive->tag &&
          send->size == receive->size && send->posted_us < receive->ready_us) {
        sent_us = std::max(sent_us.value_or(0), send->posted_us);
      }
    }
    return sent_us.value_or(never);
  }

  /// By another machine's clock, a replacement may start only after it has been readmitted.
  [[nodiscard]] bool names_the_replacement(Posted posted, Rank peer, const Outage& outage) const {
    if (posted->posted_us >= outage.replaced_us) return true;
    return posted->posted_us + inquiry_.clock_error_us >= outage.replaced_us &&
           std::ranges::any_of(life_.notes, [&](const Note& note) {
             return note.kind == Happening::readmitted && note.peer == peer &&
                    outage.start_us < note.at_us && note.at_us <= posted->posted_us;
           });
  }

  [[nodiscard]] Wait longest_wait(Posted posted, Micros end_us) const {
    Wait longest;
    for (const Rank peer : known_ranks_in(posted->peers)) {
      const bool has_other_sources = (posted->style & standing) != 0;
      for (const Outage& outage : outages_[peer]) {
        if (outage.start_us >= end_us || (outage.gave_up && posted->kind == Call::readmit))
          continue;
        if (names_the_replacement(posted, peer, outage) || (outage.clean && has_other_sources))
          continue;
        // A readmit that is pending when the replacement comes goes on to meet it.
        const Micros over_us =
            posted->kind == Call::readmit ? outage.replaced_us : involves_until_us(posted, peer);
        const Micros wait_us = time_outside(has_other_sources ? not_awaiting_[peer] : pauses_,
                                            std::max(posted->posted_us, outage.start_us),
                                            std::min({end_us, outage.end_us, over_us}));
        if (wait_us > longest.length_us) longest = {wait_us, peer};
      }
    }
    return longest;
  }

  void judge_wait(Posted posted, Wait wait) {
    const auto account = [&] {
      return fmt::format("it waited {:.2f} s for rank {}, which could not answer",
                         in_seconds(wait.length_us), wait.peer);
    };
    if (is_too_long(wait)) inquiry_.violation("error_deadline", posted, account());
    Verdict& verdict = inquiry_.verdict;
    const bool reports_failure =
        blames_peer(*posted.operation) ||
        (is_collective(*posted.operation) && posted->code == ErrorCode::revoked);
    if (reports_failure && (posted->style & offered) == 0 &&
        wait.length_us > verdict.slowest_error_us) {
      verdict.slowest_error_us = wait.length_us;
      verdict.slowest_error = fmt::format("{}: {}", inquiry_.describe(posted), account());
    }
  }

  Inquiry& inquiry_;
  const Life& life_;
  std::vector<Span> pauses_;
  std::vector<std::vector<Outage>> outages_;  // These two are indexed by peer.
  std::vector<std::vector<Span>> not_awaiting_;
  const std::vector<Posted>& failed_sends_;  ///< To this rank.
};

}  // namespace

void check_deadlines(Inquiry& inquiry) {
  // Gathered once, since a soak has thousands of lives.
  std::map<Rank, std::vector<Posted>> failed_to;
  for (const auto& [message, send] : inquiry.sends) {
    if (send->ok()) continue;
    for (const Rank destination : ranks_in(send->peers)) failed_to[destination].push_back(send);
  }
  for (const Life& life : inquiry.history.lives) {
    DeadlineCheck deadlines(inquiry, failed_to[life.rank], life);
    for (const Operation& operation : life.operations) deadlines.check(operation);
  }
}

}  // namespace landfall::chaos

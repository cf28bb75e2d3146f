#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {
namespace {

/// "At once", with room for a busy machine.
constexpr Micros at_once_us = second;
constexpr std::uint32_t large_bytes = 32 << 10;

/// `on_room` names no rank, but waits for copies to any.
RankSet awaited_ranks(Posted posted) {
  return posted->kind == Call::on_room ? ~RankSet{0} : posted->peers;
}

/// Gathered once, since a soak has thousands of lives.
struct NotableSends {
  explicit NotableSends(const Inquiry& inquiry) {
    for (const auto& [message, send] : inquiry.sends) {
      if (inquiry.slowest_bytes_per_second != 0 && send->size >= large_bytes)
        large.push_back(send.operation);
      if (send->ok()) continue;
      for (const Rank destination : ranks_in(send->peers)) failed_to[destination].push_back(send);
    }
  }

  std::vector<const Operation*> large;
  std::map<Rank, std::vector<Posted>> failed_to;
};

class DeadlineCheck {
 public:
  DeadlineCheck(Inquiry& inquiry, NotableSends& sends, const Life& life)
      : inquiry_(inquiry),
        life_(life),
        pauses_(inquiry.timeline.pauses(life)),
        large_sends_(sends.large),
        failed_sends_(sends.failed_to[life.rank]) {
    for (Rank peer = 0; peer <= inquiry.history.lives.back().rank; ++peer) {
      outages_.push_back(inquiry.timeline.outages(life, peer));
      disturbances_.push_back(inquiry.timeline.disturbances(life, peer));
      not_awaiting_.push_back(pauses_and_absences(peer));
    }
    add_sessions_ended_by_peers();
  }

  void check(const Operation& operation) {
    const Posted posted{&life_, &operation};
    const Micros end_us =
        operation.done() ? operation.ready_us : inquiry_.timeline.last_heard_us(life_);
    const Micros took_us = end_us - operation.posted_us;
    if (operation.kind == Call::refused || (operation.ok() && took_us < error_deadline_us)) return;
    if (operation.expected == ErrorCode::peer_lost &&
        time_outside(pauses_, operation.posted_us, end_us) > at_once_us) {
      inquiry_.violation("sticky_failure", posted, "its peer was lost, so it had to fail at once");
    }
    check_outages(posted, end_us);
    if (took_us > hang_us && (operation.style & standing) == 0) check_hang(posted, end_us);
  }

 private:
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
    if (posted->kind != Call::receive || posted->peer == peer) return never;
    if (!posted->ok()) return failed_match_sent_us(posted);
    const auto send = inquiry_.sends.find(posted->message);
    return send == inquiry_.sends.end() ? never : send->second->posted_us;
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

  void check_outages(Posted posted, Micros end_us) {
    Micros waited_us = 0;
    Rank awaited = 0;
    for (const Rank peer : known_ranks_in(posted->peers)) {
      const bool has_other_sources = (posted->style & standing) != 0;
      for (const Outage& outage : outages_[peer]) {
        if (outage.start_us >= end_us || (outage.gave_up && posted->kind == Call::readmit))
          continue;
        if (names_the_replacement(posted, peer, outage) || (outage.clean && has_other_sources))
          continue;
        if (outage.is_of_a_link && has_other_sources) continue;
        // A readmit that is pending when the replacement comes goes on to meet it.
        const Micros over_us =
            posted->kind == Call::readmit ? outage.replaced_us : involves_until_us(posted, peer);
        const Micros wait_us = time_outside(has_other_sources ? not_awaiting_[peer] : pauses_,
                                            std::max(posted->posted_us, outage.start_us),
                                            std::min({end_us, outage.end_us, over_us}));
        if (wait_us > waited_us) std::tie(waited_us, awaited) = std::pair(wait_us, peer);
      }
    }
    const auto account = [&] {
      return fmt::format("it waited {:.2f} s for rank {}, which could not answer",
                         in_seconds(waited_us), awaited);
    };
    if (waited_us > inquiry_.timeline.deadline_us() + inquiry_.clock_error_us) {
      inquiry_.violation("error_deadline", posted, account());
    }
    Verdict& verdict = inquiry_.verdict;
    const bool reports_failure =
        blames_peer(*posted.operation) ||
        (is_collective(*posted.operation) && posted->code == ErrorCode::revoked);
    if (reports_failure && (posted->style & offered) == 0 && waited_us > verdict.slowest_error_us) {
      verdict.slowest_error_us = waited_us;
      verdict.slowest_error = fmt::format("{}: {}", inquiry_.describe(posted), account());
    }
  }

  /// A half-arrived message from anyone holds its room in a subscription until that sender is lost.
  void add_rivals_troubles(std::vector<Span>& spans, Posted send) {
    auto [known, is_new] = rivals_troubles_.try_emplace(send->peers);
    for (const Life& receiver : inquiry_.history.lives) {
      if (!is_new || !has(send->peers, receiver.rank)) continue;
      for (Rank rival = 0; rival < outages_.size(); ++rival) {
        for (const Outage& outage : inquiry_.timeline.outages(receiver, rival)) {
          if (outage.clean) continue;
          known->second.push_back(
              {outage.start_us,
               std::min(outage.end_us, outage.start_us + inquiry_.timeline.deadline_us())});
        }
      }
    }
    std::ranges::copy(known->second, std::back_inserter(spans));
  }

  /// What the large messages that were under way at its receiving end could have cost an operation.
  [[nodiscard]] Micros time_on_the_link_us(Posted posted, Micros end_us) const {
    if (inquiry_.slowest_bytes_per_second == 0) return 0;
    const RankSet receivers =
        posted->kind == Call::receive ? only(life_.rank) : awaited_ranks(posted);
    std::uint64_t bytes = 0;
    for (const Operation* send : large_sends_) {
      const bool overlaps =
          send->posted_us < end_us && (!send->done() || send->ready_us > posted->posted_us);
      if (overlaps && (send->peers & receivers) != 0) bytes += send->size;
    }
    return static_cast<Micros>(bytes * second / inquiry_.slowest_bytes_per_second);
  }

  void check_hang(Posted posted, Micros end_us) {
    std::vector<Span> spans = pauses_;
    for (const Rank peer : known_ranks_in(awaited_ranks(posted))) {
      std::ranges::copy(disturbances_[peer], std::back_inserter(spans));
    }
    if ((posted->style & subscribed) != 0) add_rivals_troubles(spans, posted);
    const Micros calm_us = time_outside(joined(spans), posted->posted_us, end_us);
    if (calm_us <= hang_us || calm_us <= hang_us + time_on_the_link_us(posted, end_us)) return;
    inquiry_.violation(
        "no_hang", posted,
        fmt::format("it was pending for {:.1f} s in which no fault touched its ranks",
                    in_seconds(calm_us)));
  }

  Inquiry& inquiry_;
  const Life& life_;
  std::vector<Span> pauses_;
  std::vector<std::vector<Outage>> outages_;  // These three are indexed by peer.
  std::vector<std::vector<Span>> disturbances_;
  std::vector<std::vector<Span>> not_awaiting_;
  std::map<RankSet, std::vector<Span>> rivals_troubles_;
  const std::vector<const Operation*>& large_sends_;
  const std::vector<Posted>& failed_sends_;  ///< To this rank.
};

}  // namespace

void check_deadlines(Inquiry& inquiry) {
  NotableSends sends(inquiry);
  for (const Life& life : inquiry.history.lives) {
    DeadlineCheck deadlines(inquiry, sends, life);
    for (const Operation& operation : life.operations) deadlines.check(operation);
  }
}

}  // namespace landfall::chaos

#pragma once

#include <map>
#include <string>

#include "protocol/health/failure_detector.hpp"
#include "protocol/health/roster.hpp"
#include "wire/frame.hpp"
#include "wire/health.hpp"

namespace landfall::protocol {

/// The notices that this node owes to peers whose sessions it has ended. Such a peer's own proofs
/// may all be fresh, and without the notice it would wait for ever.
class LossNotices {
 public:
  using Send = absl::FunctionRef<void(const wire::Notice&, std::string_view why)>;

  LossNotices(const Roster& roster, const FailureDetector& detector)
      : roster_(roster), detector_(detector) {}

  /// It takes the place of any earlier notice to that rank, and is sent at once.
  void add(const wire::Member& peer, std::uint64_t session, std::string why, Send send) {
    why.resize(std::min(why.size(), wire::max_reason_bytes));
    const wire::Notice notice{.from_life = roster_.self().life,
                              .to_life = peer.life,
                              .session = session,
                              .from = roster_.self().rank,
                              .to = peer.rank,
                              .hops_left = roster_.size()};
    const Owed& owed = owed_[peer.rank] = {notice, std::move(why)};
    send(owed.notice, owed.why);
  }

  /// A stall needs no acknowledgement, since it is reported for as long as it lasts.
  void add_stall(const wire::Member& peer, std::uint64_t session, Time until) {
    stalls_[peer.rank] = {peer.life, session, until};
  }

  /// A peer has reported a stall. Returns for how long it has been doing so.
  Duration note_stall_reported(Rank rank, Time now, Duration longest_gap) {
    Reports& reports = reports_[rank];
    if (std::exchange(reports.last, now) < now - longest_gap) reports.first = now;
    return now - reports.first;
  }

  /// A path may pass handshakes, which prove that this rank runs, and nothing else. So they carry
  /// the notices too, without their reasons.
  [[nodiscard]] wire::Greeting enclose(wire::Greeting greeting, Time now) const {
    const Rank rank = greeting.target_rank;
    const auto stall = stalls_.find(rank);
    const auto owed = owed_.find(rank);
    if (stall != stalls_.end() && now < stall->second.until &&
        roster_.is_current(rank, stall->second.life)) {
      greeting.session = stall->second.session;
      greeting.is_retry = 1;
    } else if (owed != owed_.end() && roster_.is_current(rank, owed->second.notice.to_life)) {
      greeting.session = owed->second.notice.session;
    }
    return greeting;
  }

  void handle_acknowledgement(const wire::Notice& acknowledgement) {
    const auto found = owed_.find(acknowledgement.from);
    if (found != owed_.end() && found->second.notice.session == acknowledgement.session &&
        found->second.notice.to_life == acknowledgement.from_life) {
      owed_.erase(found);
    }
  }

  /// Sends some again, each in turn. After a few tries, one to a rank that is long gone waits
  /// until it is known to run.
  void repeat(Send send) {
    constexpr std::size_t most = 256;
    std::erase_if(owed_, [this](const auto& entry) {
      return !roster_.is_current(entry.first, entry.second.notice.to_life) ||
             roster_.has_left(entry.first);
    });
    auto next = owed_.upper_bound(last_sent_);
    for (std::size_t seen = 0, sent = 0; seen < owed_.size() && sent < most; ++seen, ++next) {
      if (next == owed_.end()) next = owed_.begin();
      if (!can_reach(next->second)) {
        if (next->second.blind_tries == 0) continue;
        --next->second.blind_tries;
      }
      send(next->second.notice, next->second.why);
      last_sent_ = next->first;
      ++sent;
    }
  }

  /// Whether any could be acknowledged soon.
  [[nodiscard]] bool are_under_way() const {
    return std::ranges::any_of(owed_, [this](auto& entry) { return can_reach(entry.second); });
  }

 private:
  struct Owed {
    wire::Notice notice;
    std::string why;
    /// Its addressee may be silent only because this rank hears nothing, and still hear this rank.
    unsigned blind_tries = 3;
  };

  struct Stall {
    std::uint64_t life;
    std::uint64_t session;
    Time until;
  };

  struct Reports {
    Time first{};
    Time last = Time::min();
  };

  [[nodiscard]] bool can_reach(const Owed& owed) const {
    return !detector_.is_long_gone(owed.notice.to);
  }

  const Roster& roster_;
  const FailureDetector& detector_;
  std::map<Rank, Owed> owed_;
  std::map<Rank, Stall> stalls_;
  std::map<Rank, Reports> reports_;
  Rank last_sent_ = 0;
};

}  // namespace landfall::protocol

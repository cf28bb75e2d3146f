// Several keepers of one job, with the ranks' side of each call. There are no sockets or clocks.
#pragma once

#include <gmock/gmock.h>

#include "membership/desk.hpp"
#include "membership/follower.hpp"

namespace landfall::membership::with_keepers {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using End = request::Ends::Kind;
using Fate = Follower::Fate;
using Kind = Entry::Kind;
using Ranks = std::vector<Rank>;
using Standing = wire::KeepersWord::Standing;

/// Each rank has a host of its own.
inline wire::Member process(Rank rank, std::uint32_t generation = 0, std::uint8_t run = 1) {
  return {.life = 1 + rank + 1000 * generation,
          .generation = generation,
          .rank = rank,
          .endpoint = {.address = {static_cast<std::uint8_t>(rank + 1)}},
          .run = {run}};
}

class Keepers : public testing::Test {
 protected:
  struct Member {
    Follower follower;
    bool is_asking = false;
    std::optional<wire::Commit> commit{};
    Ranks unreachable{}, closed{};
    std::uint32_t peer_timeout_ms = 6000;
    bool uses_views = true;
    bool has_every_verdict = true;
    Ranks broken{};
    std::optional<wire::KeptCopies> copies{};
    bool has_missed_most = false;
  };

  /// With the first `entries` of the first keeper's log.
  Desk& start_keeper(std::size_t entries = 0, std::optional<Rank> host = {}) {
    const auto storage = storage_for_keeper({});
    for (std::size_t i = 0; i < entries; ++i)
      storage->offer(i, desks.front().log().storage().read(i).at(0));
    const auto is_own = [host](const wire::HostAddress& address) {
      return host && address == process(*host).endpoint.address;
    };
    return desks.emplace_back(storage, desks.size() + 1,
                              DeskSettings{.is_launchers = is_launchers, .is_own = is_own});
  }

  Desk& found(Rank size, std::optional<Rank> keepers_host = {}) {
    Desk& first = start_keeper(0, keepers_host);
    Entry founding;
    for (Rank rank = 0; rank < size; ++rank) founding.members.push_back(process(rank));
    for (Rank rank = 0; rank < crowd; ++rank) founding.members[rank].endpoint = process(0).endpoint;
    EXPECT_TRUE(offer(first, founding));
    for (const wire::Member& founder : founding.members) {
      members.push_back({{founder, {founding}}});
      all.push_back(founder.rank);
    }
    return first;
  }

  /// The job then has view 1.
  Desk& start_job(Rank size, std::optional<Rank> keepers_host = {}) {
    Desk& first = found(size, keepers_host);
    EXPECT_EQ(next_view(first, all), 1U);
    return first;
  }

  bool offer(Desk& desk, const Entry& entry) {
    const std::uint64_t index = desk.log().length();
    desk.answer(request::Offer{desk.identity(), index, encode(entry)}, now);
    return desk.log().length() > index;
  }

  /// Every call that the keeper makes in between is refused.
  bool insist(Desk& desk, const Entry& entry) {
    if (offer(desk, entry)) return true;
    for (const wire::Member& doubted : desk.doubts(now))
      desk.note_call(doubted, CallResult::gone_from_its_address, now);
    return offer(desk, entry);
  }

  void replace(Desk& desk, Rank rank) {
    ASSERT_TRUE(offer(desk, {Kind::replace, {process(rank, 1)}}));
    members[rank] = {{process(rank, 1), desk.log().storage().read(0)}};
  }

  std::uint64_t backed_changes(Desk& desk) {
    return std::get<Backing>(desk.answer(request::Inquire{process(0).run}, now)).changes;
  }

  void declare_dead(Desk& desk, const Roster& dead, End word = End::excused) {
    desk.answer(request::Ends{word, dead}, now);
  }

  void call(Desk& desk, Rank rank) {
    Member& member = members[rank];
    wire::ViewReport report = member.follower.blank_report();
    report.peer_timeout_ms = member.peer_timeout_ms;
    report.uses_views = member.uses_views;
    report.commit = member.commit;
    report.closed = RankSet(member.closed);
    report.broken = RankSet(member.broken);
    report.copies = member.copies;
    report.has_missed_most = member.has_missed_most;
    std::erase_if(member.unreachable,
                  [&](Rank each) { return !member.follower.job().is_held(each); });
    report.unreachable = RankSet(member.unreachable);
    if (member.has_every_verdict) report.answered_round = member.follower.word().round;
    report.is_ready = member.is_asking && report.unreachable.empty();
    member.follower.take(desk.answer(member.follower.call_with(report), now));
    if (member.is_asking && member.follower.take_new_view() != nullptr) member.is_asking = false;
  }

  /// Only these ranks reach that keeper.
  void run(Desk& desk, const Ranks& ranks, Clock::duration time = 2s) {
    for (const Clock::time_point end = now + time; now < end; now += 100ms) {
      for (const Rank rank : ranks) call(desk, rank);
      desk.decide(now);
    }
  }

  /// For ranks that reach only each other. Returns the first one's view after 30 s.
  std::uint64_t next_view(Desk& desk, const Ranks& side) {
    for (const Rank rank : side) {
      members[rank].is_asking = true;
      members[rank].unreachable.clear();
      std::ranges::set_difference(all, side, std::back_inserter(members[rank].unreachable));
    }
    run(desk, side, 30s);
    return members[side.front()].follower.taken_view();
  }

  std::optional<bool> commit(Desk& desk, const Ranks& side, std::uint64_t number) {
    Member& caller = members[side.front()];
    const wire::Commit commit{caller.follower.taken_view(), number};
    caller.commit = commit;
    run(desk, side);
    caller.commit.reset();
    const Fate fate = caller.follower.fate_of(commit);
    return fate == Fate::open ? std::nullopt : std::optional(fate == Fate::entered);
  }

  static Ranks retired_by(const Desk& desk) {
    Ranks ranks;
    for (const wire::Member& vacancy : desk.log().find(process(0).run)->vacancies())
      ranks.push_back(vacancy.rank);
    return ranks;
  }

  std::uint64_t last_commit(Rank rank) {
    return members[rank].follower.job().view().checkpoint.value_or(Checkpoint{}).number;
  }

  std::deque<Desk> desks;
  std::deque<Member> members;
  Ranks all;
  Rank crowd = 1;  ///< So many ranks are founded on the first host.
  bool is_launchers = false;
  Clock::time_point now{1h};
};

}  // namespace landfall::membership::with_keepers

#include <algorithm>
#include <cstdlib>

#include "membership/roll_call.hpp"
#include "tests/sim/choices.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

constexpr Rank ranks = 5;

class Answers {
 public:
  explicit Answers(std::span<const std::byte> script) : script_(script) {}

  void play() {
    RollCall call(job_, replace(0));
    while (!script_.is_over()) {
      now_ += script_.pick<Clock::duration>({1ms, 1s});
      for (const wire::Member& member : call.next_calls(now_)) called_.push_back(member);
      if (!called_.empty()) answer(call);
      const Rank rank = 1 + script_.below(ranks - 1);
      if (script_.one_in(16)) replace(rank);
      if (script_.one_in(16))
        job_.apply(script_.pick({Entry::Kind::retire, Entry::Kind::finish}), job_.roster()[rank]);
      call.follow_log();
      check(call);
    }
  }

 private:
  static Roster founders() {
    Roster roster;
    for (Rank rank = 0; rank < ranks; ++rank) roster.push_back({.life = rank + 1, .rank = rank});
    return roster;
  }

  wire::Member replace(Rank rank) {
    const wire::Member member{++last_life_, job_.roster()[rank].generation + 1, rank};
    job_.apply(Entry::Kind::replace, member);
    return member;
  }

  void answer(RollCall& call) {
    std::swap(called_[script_.below(called_.size())], called_.back());
    const wire::Member called = called_.back();
    called_.pop_back();
    call.relays_to(called);
    bootstrap::Outcome outcome{script_.one_in(4) ? bootstrap::Result(script_.below(5))
                                                 : bootstrap::Result::answered};
    outcome.message.greeting = {
        .sender = script_.one_in(4) ? some_member() : called,
        .session = script_.mostly<std::uint64_t>(0),
        .verdict = wire::Verdict(script_.one_in(2) ? script_.below(12) : 0)};
    std::vector<wire::Standing> standings;
    for (const wire::Member& vacancy : job_.vacancies()) standings.push_back({vacancy});
    while (script_.one_in(4)) standings.push_back({some_member(), script_.below(2)});
    if (script_.one_in(8)) std::ranges::reverse(standings);
    outcome.message.enclose(standings);
    if (script_.one_in(16)) outcome.message.report.resize(script_.below(256));
    if (outcome.result == bootstrap::Result::answered) {
      heard_of_.insert(outcome.message.greeting.sender.life);
      for (const wire::Standing& standing : standings) {
        if (standing.has_left != 0) heard_of_.insert(standing.member.life);
      }
    }
    call.take(called, outcome, now_);
  }

  wire::Member some_member() {
    wire::Member member = job_.roster()[script_.below(ranks)];
    member.life = script_.mostly(member.life);
    member.generation = script_.mostly(member.generation);
    member.rank = script_.mostly(member.rank);
    return member;
  }

  void check(const RollCall& call) const {
    for (const wire::Member& holder : job_.holders()) {
      if (holder.rank != 0 && !heard_of_.contains(holder.life) &&
          (!call.missing().contains(holder.rank) || call.explain(holder.rank).empty())) {
        std::abort();
      }
    }
    for (const wire::Member& member : call.running()) {
      if (!heard_of_.contains(member.life)) std::abort();
    }
  }

  sim::Choices script_;
  Job job_{founders()};
  std::uint64_t last_life_ = ranks;
  Clock::time_point now_{1h};
  std::vector<wire::Member> called_;
  std::set<std::uint64_t> heard_of_;  ///< The lives that have answered, or are said to have closed.
};

}  // namespace
}  // namespace landfall::membership

/// The input is a script of answers to a replacement's roll call, and of changes to the log. The
/// replacement must go on waiting for each process of which it has heard nothing.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  landfall::membership::Answers({data, size}).play();
  return 0;
}

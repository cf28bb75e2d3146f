#pragma once

#include <ctime>

#include "membership/desk.hpp"
#include "tests/membership/scale/crowd.hpp"

namespace landfall::test {

struct Recovery {
  wire::RankSet retired;
  Clock::duration until_next_view{};   ///< From the fault, in virtual time.
  Clock::duration longest_decision{};  ///< In this thread's CPU time.
};

/// Takes the real `Desk` through the crowd's fault, with no sockets.
inline Recovery recover_in_virtual_time(Crowd& crowd) {
  using namespace std::chrono_literals;
  const auto cpu_time = [] {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  };
  membership::Desk desk(membership::storage_for_keeper({}), 1);
  Clock::time_point now{1h};
  desk.answer(membership::request::Offer{1, 0, encode(crowd.founding())}, now);
  const Clock::time_point fault = now + 1500ms;
  crowd.begin_fault(fault);
  Recovery recovery;
  for (std::uint64_t news = 0; !crowd.is_in_view(2) && now < fault + 1min; now += 50ms) {
    const bool has_news = std::exchange(news, desk.news()) != desk.news();
    for (Rank rank = 0; rank < crowd.job().size(); ++rank) {
      if (has_news) crowd.take(rank, membership::reply::News{}, now);
      while (crowd.is_due(rank, now))
        crowd.take(rank, desk.answer(crowd.report_of(rank, now), now), now);
    }
    const auto began = cpu_time();
    desk.decide(now);
    recovery.longest_decision = std::max(recovery.longest_decision, cpu_time() - began);
  }
  for (const wire::Member& vacancy : crowd.job().vacancies()) recovery.retired.insert(vacancy.rank);
  recovery.until_next_view = now - fault;
  return recovery;
}

}  // namespace landfall::test

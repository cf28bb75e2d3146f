/* Whichever ranks close, at whatever times, every closer exits, and every rank that stays learns
 * that each has left.
 *
 * There is no clock. A closer sends a heartbeat to any rank, that rank reads and echoes it, and the
 * closer reads the echo; anything may happen between those steps. A closer sends only heartbeats
 * that spread news or may let it exit. So no run is endless, and a closer that would wait for ever
 * shows up as an invalid end state.
 * Ranks that stay gossip among themselves (verdict.pml), so it is enough that one has the news.
 *
 * Scenarios:
 *   CONNECTED            Connections form a ring. A broken one could pass for a crash.
 *   ONE_IS_STOPPED       The last rank neither answers nor refuses.
 *
 * Switches that remove a rule:
 *   EXIT_AT_ONCE         A closer waits for no echo.
 *   TO_ANY_CLOSER        The echo of a closer of a higher rank is enough.
 *   ONLY_TO_STAYERS      The echo of a closer is never enough, and nor is being the last.
 *   OWN_NEWS_ONLY        A closer exits although it has learned more since its heartbeat.
 *   ECHO_WHILE_EXITING   A closer that has decided to exit still echoes.
 *   NO_GOODBYES          A closer does not wait for the ranks that it has connections with.
 *   NO_DEADLINE          A closer never gives up.
 */
#include "check.pml"

#define RANKS 4
#define EVERYONE (only(RANKS) - 1)

#ifdef ONE_IS_STOPPED
#define STOPPED only(RANKS - 1)
#else
#define STOPPED 0
#endif

#ifdef CONNECTED
#define connections(rank) (only((rank + 1) % RANKS) | only((rank + RANKS - 1) % RANKS))
#else
#define connections(rank) 0
#endif

hidden byte news_survives, leaver_is_not_crashed, k, kept, told;

byte closers;      /* They have called close. */
byte exiting;      /* They have handed their news over. */
byte exited;
byte news[RANKS];  /* The departures that each rank knows of. */

#ifdef ECHO_WHILE_EXITING
#define echoes(rank) (!has(exited | STOPPED, rank))
#else
#define echoes(rank) (!has(exiting | STOPPED, rank))
#endif

/* `its_news` is from the echo, so it says whether the other rank was closing by then. */
#if defined(TO_ANY_CLOSER)
#define may_take_over(other, its_news) true
#elif defined(ONLY_TO_STAYERS)
#define may_take_over(other, its_news) (!has(its_news, other))
#else
#define may_take_over(other, its_news) (!has(its_news, other) || other < me)
#endif

#define worth_calling(other) \
  (other != me && echoes(other) && \
   (news[other] != news[me] || may_take_over(other, news[other])))

inline survey() {
  kept = 0;
  told = 0;
  for (k : 0 .. RANKS - 1) {
    kept = kept | (has(closers, k) -> 0 : news[k]);
    told = told | (has(news[k], me) << k)
  }
  skip
}

/* Once a closer has exited, its neighbours see a broken connection and refused dials. */
inline exit() {
#ifndef NO_GOODBYES
  for (k : 0 .. RANKS - 1) {
    news[k] = news[k] | (has(connections(me) & ~closers & ~STOPPED, k) << me)
  }
#endif
  survey();
  check(leaver_is_not_crashed, (connections(me) & ~closers & ~STOPPED & ~told) == 0);
  exited = exited | only(me);
  news[me] = 0;
  check(news_survives, exited != closers || (closers | STOPPED) == EVERYONE || kept == closers)
}

inline echo_from(other) {
  news[other] = news[other] | sent;
  its_news = news[other];
  is_heir = may_take_over(other, its_news)
}

active [RANKS] proctype rank() {
  byte me = _pid, sent, its_news;
  bool is_heir;
end_stays:
  d_step { !has(STOPPED, me) -> closers = closers | only(me); news[me] = news[me] | only(me) }
  do
  :: d_step {  /* The closer sends a heartbeat, */
       worth_calling(0) || worth_calling(1) || worth_calling(2) || worth_calling(3) ->
       sent = news[me]
     }
     atomic {  /* another rank reads and echoes it, */
       if
       :: worth_calling(0) -> echo_from(0)
       :: worth_calling(1) -> echo_from(1)
       :: worth_calling(2) -> echo_from(2)
       :: worth_calling(3) -> echo_from(3)
       :: else
       fi;
       sent = 0
     }
     atomic {  /* and the closer reads the echo. */
       news[me] = news[me] | its_news;
#ifndef OWN_NEWS_ONLY
       is_heir = is_heir && news[me] == its_news;
#endif
       its_news = 0;
       if
       :: is_heir -> is_heir = false; exiting = exiting | only(me); break
       :: else
       fi
     }
#ifndef ONLY_TO_STAYERS
  :: atomic { (news[me] | exited) == EVERYONE -> exiting = exiting | only(me); break }
#endif
#if defined(ONE_IS_STOPPED) && !defined(NO_DEADLINE)
  :: atomic { timeout -> exiting = exiting | only(me); break }
#endif
#ifdef EXIT_AT_ONCE
  :: break
#endif
  od;
  atomic { skip; d_step { exit() } }
}

/* Processes that the log has ended stop, even among themselves (src/protocol/health/lease.cpp,
 * src/membership/electorate.cpp and roll_call.cpp).
 *
 * Five ranks, or four for ties. An entry of the log retires the highest rank that is left, which
 * loses nothing by symmetry, or begins a view. A process knows a beginning of the log, and one that
 * hears another learns all that it knows. Any process may hear any set, which covers every pause and
 * partition. It has a lease from most of the holders that it knows, or from a keeper that most of
 * them answer. That may be an old keeper, from which most have moved on. Ranks close, which others
 * may hear, or die, which the keeper may see.
 *
 * One retired process gets a replacement. The only clock is its wait, in which all leases run out.
 *
 * It checks that once the replacement's join has returned, the old process has no peer left such
 * that each takes the other for a rank and one of them has a lease.
 *
 * Each of these switches removes one rule:
 *   NO_LEASE          A process goes on whomever it hears.
 *   RANKS_WIN_TIES    Half of the holders give a lease.
 *   ANY_KEEPER        A keeper gives a lease to whoever calls it.
 *   NO_WAIT           The replacement does not wait for the leases to run out.
 *   SLEEP_IS_FREE     A lease does not run out while its process is paused.
 *   NO_MAJORITY       Any ranks may be retired.
 *   COUNT_HOLDERS     A retirement shrinks the count at once, and not only from the next view on.
 *   COUNT_ONCE        Only the entry needs a majority, and not the roll call or the view after it.
 * With SHOW_JOIN it fails once a join has returned after two were retired, which shows that it can.
 */
#include "check.pml"

#ifndef RANKS
#define RANKS 5
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef ENDS
#define ENDS 2
#endif
#define EVERYONE (only(RANKS) - 1)
#define NOBODY 255
#define count_of(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define holders_at(index) (only(left[index]) - 1)
#define holders holders_at(length)
#define running (EVERYONE & ~closed & ~dead)
#define is_most(side, all, tie) (((side) & (all)) != 0 && 2 * count_of((side) & (all)) + (tie) > count_of(all))
#define is_unaware(r) (has(running, r) && has(holders_at(knows[r]), r))

hidden byte old_life_is_silent, no_pair_is_replaced;
byte q, all_know, informed;

byte length, left[ENTRIES + 1]; /* How many hold ranks after each entry. */
byte electorate = EVERYONE;     /* The holders at the last view. */
byte companions;                /* Those that were retired between the same views as `old`. */
byte old_keeper = NOBODY, moved; /* The length of its log, and the ranks that have left it. */
byte knows[RANKS], leased, closed, dead;
byte old = NOBODY;
bool has_called, has_waited, has_joined;

#ifdef COUNT_HOLDERS
#define counted (holders & running)
#else
#define counted (electorate & running)
#endif
#ifdef NO_MAJORITY
#define may_go_on(side) (((side) & running) != 0)
#else
#define may_go_on(side) is_most(side, counted, 1)
#endif
#ifdef COUNT_ONCE
#define still_may_go_on ((holders & running) != 0)
#else
#define still_may_go_on may_go_on(holders)
#endif
#ifdef RANKS_WIN_TIES
#define RANKS_TIE 1
#else
#define RANKS_TIE 0
#endif

inline find_the_informed() {
  informed = 0;
  for (q : 0 .. RANKS - 1) {
    informed = informed | (knows[q] == length -> only(q) : 0)
  }
}

/* Those that know no more than r, and so can be heard without its learning anything. */
inline find_the_like_minded(index) {
  informed = 0;
  for (q : 0 .. RANKS - 1) {
    informed = informed | (knows[q] <= index -> only(q) : 0)
  }
}

inline renew_lease() {
  find_the_like_minded(knows[r]);
  if
  :: is_most(informed & running, holders_at(knows[r]) & ~(closed & informed), RANKS_TIE) ||
#ifdef NO_LEASE
     true ||
#endif
#ifdef ANY_KEEPER
     old_keeper != NOBODY && has(holders_at(old_keeper), r) ||
#endif
     old_keeper != NOBODY && has(holders_at(old_keeper) & ~moved, r) &&
     is_most(running & ~moved, holders_at(old_keeper) & (running | moved), 1) ||
     has(holders, r) -> leased = leased | only(r)
  :: else
  fi
}

inline check_silence() {
  for (q : 0 .. RANKS - 1) {
    check(old_life_is_silent,
          !has_joined || q == old || !is_unaware(old) || !is_unaware(q) || !has(holders_at(knows[q]), old) ||
          !has(holders_at(knows[old]), q) || (leased & (only(q) | only(old))) == 0)
  }
}

active proctype world() {
  byte r;
  left[0] = RANKS;
end:
  do
  :: atomic {
       select(r : 0 .. RANKS - 1);
       find_the_informed();
       all_know = (holders & running & ~informed) == 0;
       if
       :: has(running, r) && knows[r] < length -> knows[r]++
       :: is_unaware(r) && (!has(holders, r) || left[length] > 1) -> renew_lease()
       :: has(running, r) && count_of(closed | dead) < ENDS ->
          leased = leased & ~only(r);
          if
          :: closed = closed | only(r)
          :: dead = dead | only(r); knows[r] = 0
          fi
       :: length < ENTRIES && r > 0 && r < left[length] && may_go_on(only(r) - 1) ->
          length++; left[length] = r;
          companions = (old != NOBODY && has(electorate, old) -> electorate & ~holders : companions)
       :: length < ENTRIES && r == 0 && electorate != holders && all_know && still_may_go_on ->
          length++; left[length] = left[length - 1]; electorate = holders
       :: old_keeper == NOBODY && is_most(only(r) - 1, holders, 0) && electorate == holders &&
          ((only(r) - 1) & ~running) == 0 ->
          old_keeper = length; moved = only(r) - 1
       :: old == NOBODY && has(electorate & ~holders, r) -> old = r; companions = electorate & ~holders
       :: old != NOBODY && r == 0 && all_know && !has_called -> has_called = true
       :: has_called && r == 0 && !has_waited ->
          has_waited = true;
#if !defined(NO_WAIT) && !defined(SLEEP_IS_FREE)
          leased = 0
#elif defined(SLEEP_IS_FREE)
          leased = leased & only(old)
#endif
       :: has_called && r == 0 && all_know && (count_of(companions) == 1 || (has_waited && still_may_go_on)) ->
          has_joined = true;
#ifdef SHOW_JOIN
          check(no_pair_is_replaced, count_of(companions) < 2)
#endif
       :: skip
       fi;
       check_silence();
       r = 0; q = 0; all_know = 0; informed = 0
     }
  od
}

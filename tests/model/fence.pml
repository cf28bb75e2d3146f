/* Once a replacement's join has returned, no rank completes a receive from the old process.
 *
 * Two ranks may each be replaced, at any time, and a third stays. Any process may be silent for as
 * long as it likes, and may close or die. A receive is two steps, the check and the push, and no
 * clock is trusted: a lease may seem to hold at any time. A process whose own successor the joiner
 * knows of is no longer a rank.
 *
 * Scenarios, of which at most one may be defined:
 *   DARK_HOST  Both old processes are silent for good, and nobody dies. Both joins must return.
 *   PARTITION  The other rank is silent for good, and is not replaced. The join must evict nobody.
 *   FIREWALL   The other rank runs, but every call to it is refused. Here the lease is trusted.
 *   NO_SURVIVOR  The third rank may go too, but each joiner reaches its own old process.
 *
 * These show the cases that stay open with a hosts file:
 *   OLD_IS_HIDDEN    With NO_SURVIVOR: a joiner may fail to reach its own old process.
 *   STOPS_IN_PUSH    With FIREWALL: the rank behind it may be stopped between the two steps.
 *
 * FOLDER closes both. A joiner lists itself there once its fence is accepted, and then reads the
 * list. And each process holds a lock there, so refusals do not count while it lives.
 *
 * Switches that remove a rule:
 *   READ_FIRST       With FOLDER: a joiner may read the list before it is on it.
 *   GIVE_UP_WAITING  Join returns without a silent rank.
 *   ACK_BEFORE_PUSH  A rank may acknowledge between the two steps.
 *   LEAVE_BEFORE_PUSH  A rank may say that it closes between the two steps.
 *   NO_NEWS_IN_ACK   An acknowledgement does not name the other replacements.
 *   NO_CLAIMS        A process that is waiting to fence does not stand in for its rank.
 *   CLAIMANT_UNTOLD  With NO_SURVIVOR: the fence leaves out the claimants that it hears of.
 *   FENCE_AT_ONCE    Join fences before it knows that every rank is within reach.
 *   ANY_REFUSAL      With FIREWALL: refusals count wherever the old process is.
 */
#include "check.pml"

#define OLD 0
#define OTHER_OLD 1
#define NEW 2
#define OTHER_NEW 3
#define THIRD 4

#define UNBORN 0
#define CLAIMING 1
#define FENCING 2
#define RUNNING 3
#define GONE 4  /* Dead or closed. */

hidden byte old_life_is_rejected, nobody_is_evicted;

byte stage[5];
byte knows[5];    /* The replacements that each has heard of. */
byte claims[5];   /* The joiners that have said that they are waiting to fence. */
byte settled[5];  /* The processes that a joiner need not wait for in this round. */
byte accepted;    /* The joiners that have found a job in this round. */
byte decided;     /* The processes that have checked a receive from OLD, and not pushed it. */
byte listed;      /* The joiners that the job folder names. */
byte have_read;   /* The joiners that have read that list in their fence. */
bool has_joined, lease_has_lapsed;
bool has_reached_other_new;  /* A message from OLD. The first processes always hold one. */
bool knew_other_new;         /* The replacement, when its join returned. */

#define is_replaced(p) (p < NEW && has(knows[p], p + 2))
#define is_joining(p) (stage[p] == CLAIMING || stage[p] == FENCING)
#define other_new(j) (5 - j)
#define other_old(j) (3 - j)
#define other_holder(j) (has(knows[j], other_new(j)) -> other_new(j) : other_old(j))

#if defined(DARK_HOST)
#define is_silent(p) (p < NEW)
#elif defined(PARTITION) || defined(FIREWALL)
#define is_silent(p) (p == OTHER_OLD)
#else
#define is_silent(p) false
#endif

#ifdef ACK_BEFORE_PUSH
#define may_answer(p) true
#else
#define may_answer(p) (!has(decided, p))
#endif

#ifdef LEAVE_BEFORE_PUSH
#define may_close(p) true
#else
#define may_close(p) (!has(decided, p))
#endif

#ifdef NO_CLAIMS
#define has_stand_in(j) false
#else
#define has_stand_in(j) (stage[j] == CLAIMING && has(settled[j], other_new(j)))
#endif

#define own_old_knows(j) has((stage[j] == FENCING -> knows[j - 2] : claims[j - 2]), j)
#if defined(NO_SURVIVOR) && !defined(OLD_IS_HIDDEN)
#define has_told_own_old(j) (own_old_knows(j) || stage[j - 2] == GONE)
#else
#define has_told_own_old(j) true
#endif

#if defined(NO_SURVIVOR) && !defined(CLAIMANT_UNTOLD)
#define has_told_claimant(j) (stage[j] == CLAIMING || !has(claims[j], other_new(j)) || \
                              has(settled[j], other_new(j)) || stage[other_new(j)] == GONE)
#else
#define has_told_claimant(j) true
#endif

#ifdef FOLDER
#define has_used_folder(j) (stage[j] == CLAIMING || has(listed & have_read, j))
#else
#define has_used_folder(j) true
#endif

#ifdef READ_FIRST
#define may_read(j) true
#else
#define may_read(j) has(listed, j)
#endif

#ifdef GIVE_UP_WAITING
#define is_complete(j) has(accepted, j)
#else
#define is_complete(j) (has(accepted, j) && has(settled[j], THIRD) && has_told_own_old(j) && \
                        has_told_claimant(j) && has_used_folder(j) && \
                        (has(settled[j], other_holder(j)) || has_stand_in(j)))
#endif

#define news_from(p) (stage[p] == RUNNING -> knows[p] : knows[p] & only(p))
/* A call that changes nothing would hide a deadlock. */
#define brings_news(j, p) (!has(settled[j], p) || (news_from(p) & ~knows[j]) || \
                           (stage[p] == RUNNING && (claims[p] & ~claims[j])))

inline start(j, p) {
  stage[j] == UNBORN && stage[p] == RUNNING && !is_replaced(p) && !is_silent(p) ->
  knows[j] = knows[p];
#ifdef FENCE_AT_ONCE
  stage[j] = FENCING; knows[j] = knows[j] | only(j)
#else
  stage[j] = CLAIMING
#endif
}

inline ask(j, p) {
  is_joining(j) && (is_joining(p) || stage[p] == RUNNING) && !is_replaced(p) && !is_silent(p) &&
      may_answer(p) && (p != other_new(j) || has(knows[j] | claims[j], p)) && brings_news(j, p) ->
  if
  :: stage[j] == FENCING -> knows[p] = knows[p] | only(j)
  :: stage[j] == CLAIMING && stage[p] == RUNNING -> claims[p] = claims[p] | only(j)
  :: else
  fi;
#ifndef NO_NEWS_IN_ACK
  knows[j] = knows[j] | news_from(p);
#endif
  if
  :: stage[p] == RUNNING -> claims[j] = claims[j] | claims[p]; accepted = accepted | only(j)
  :: stage[p] == FENCING && stage[j] == FENCING -> accepted = accepted | only(j)
  :: else
  fi;
  settled[j] = settled[j] | only(p)
}

inline tell_own_old(j) {
  is_joining(j) && stage[j - 2] == RUNNING && !is_silent(j - 2) && !own_old_knows(j) ->
  if
  :: stage[j] == FENCING -> knows[j - 2] = knows[j - 2] | only(j)
  :: else -> claims[j - 2] = claims[j - 2] | only(j)
  fi
}

/* Its own host says so, or a rank that has heard of its closing. */
inline find_gone(j, p) {
  is_joining(j) && stage[p] == GONE && (p != other_new(j) || has(knows[j], p)) ->
  settled[j] = settled[j] | only(p)
}

inline enter_list(j) {
  stage[j] == FENCING && has(accepted, j) && !has(listed, j) -> listed = listed | only(j)
}

inline read_list(j) {
  stage[j] == FENCING && may_read(j) && !has(have_read, j) ->
  knows[j] = knows[j] | listed;
  have_read = have_read | only(j)
}

inline end_round(j) {
  is_joining(j) && is_complete(j) ->
  stage[j]++;
  knows[j] = knows[j] | only(j);
  settled[j] = 0;
  if :: stage[j] == RUNNING -> claims[j] = 0 :: else fi;
  accepted = accepted & ~only(j);
  if
  :: j == NEW && stage[j] == RUNNING -> has_joined = true; knew_other_new = has(knows[j], OTHER_NEW)
  :: else
  fi
}

inline gossip(p, q) {
  stage[p] == RUNNING && stage[q] == RUNNING && !is_silent(p) && !is_silent(q) ->
  knows[q] = knows[q] | knows[p]
}

inline decide(p) {
  stage[p] == RUNNING && !has(knows[p], NEW) && !is_replaced(p) &&
      !(p == OTHER_OLD && lease_has_lapsed) && (p != OTHER_NEW || has_reached_other_new) ->
  decided = decided | only(p)
}

inline push(p) {
  has(decided, p) ->
  decided = decided & ~only(p);
  check(old_life_is_rejected, !has_joined || (p == OTHER_OLD && knew_other_new))
}

inline go(p) { stage[p] = GONE; knows[p] = 0; claims[p] = 0; settled[p] = 0 }

#ifdef FOLDER
#define uses_folder(j) :: d_step { enter_list(j) } :: d_step { read_list(j) }
#else
#define uses_folder(j)
#endif

#define joins(j) uses_folder(j) \
  :: d_step { start(j, THIRD) } :: d_step { start(j, other_old(j)) } \
  :: d_step { start(j, other_new(j)) } \
  :: d_step { ask(j, THIRD) } :: d_step { ask(j, other_old(j)) } \
  :: d_step { ask(j, other_new(j)) } \
  :: d_step { find_gone(j, THIRD) } :: d_step { find_gone(j, other_old(j)) } \
  :: d_step { find_gone(j, other_new(j)) } \
  :: d_step { tell_own_old(j) } :: d_step { end_round(j) }

#define receives(p) :: d_step { decide(p) } :: d_step { push(p) }

#define ends(p) \
  :: d_step { stage[p] != UNBORN -> go(p); decided = decided & ~only(p) } \
  :: d_step { stage[p] == RUNNING && may_close(p) -> go(p) }

active proctype job() {
  d_step { stage[OLD] = RUNNING; stage[OTHER_OLD] = RUNNING; stage[THIRD] = RUNNING }
  do
  joins(NEW)
#if defined(DARK_HOST)
  joins(OTHER_NEW)
  :: stage[NEW] == RUNNING && stage[OTHER_NEW] == RUNNING -> break
#elif defined(PARTITION)
  :: d_step { check(nobody_is_evicted, !has(knows[THIRD], NEW)) }
#else
#ifndef FIREWALL
  joins(OTHER_NEW)
#endif
  :: d_step {
       stage[OLD] == RUNNING && !is_replaced(OLD) && stage[OTHER_NEW] == RUNNING ->
       has_reached_other_new = true
     }
  receives(OTHER_OLD) receives(OTHER_NEW) receives(THIRD)
  ends(OLD) ends(OTHER_OLD) ends(NEW) ends(OTHER_NEW)
#ifdef NO_SURVIVOR
  ends(THIRD)
#endif
  :: d_step { gossip(THIRD, OLD) } :: d_step { gossip(THIRD, OTHER_OLD) }
  :: d_step { gossip(THIRD, OTHER_NEW) } :: d_step { gossip(NEW, OTHER_NEW) }
  :: d_step { gossip(NEW, THIRD) } :: d_step { gossip(OTHER_NEW, THIRD) }
#endif

#if defined(FIREWALL) && !defined(FOLDER)
  /* Refusals have outlasted a lease. If the old process's host is on the joiner's side, the rank
   * behind the firewall has had no proof of it meanwhile. */
  :: d_step {
#ifdef STOPS_IN_PUSH
       is_joining(NEW) ->
#else
       is_joining(NEW) && !has(decided, OTHER_OLD) ->
#endif
#ifndef ANY_REFUSAL
       lease_has_lapsed = true;
#endif
       settled[NEW] = settled[NEW] | only(OTHER_OLD)
     }
#endif
  od
}

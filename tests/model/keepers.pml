/* Several keepers for one job (src/membership/mandate.cpp and follower.cpp).
 *
 * A log is a number, with one digit for each entry: it retires a rank, or admits the newcomer, or is
 * a decision, which stands for a view or a commit. Keeper 0 has founded the job, and shares a host
 * with rank 0. Each later one starts at any time with any beginning of an earlier one's log, which
 * covers empty and old disks, and the earlier ones may run on. A keeper's number is its term. The
 * model has no clocks. Any rank may call any keeper or none, and a keeper may retire anybody, which
 * covers every partition and pause. Ranks may see a keeper end. Up to DEATHS ranks die, and the
 * keeper that each last called may see that. The operator may say of the first that it is dead and
 * has not gone on alone, if that is true. With NEWCOMER, one keeper may admit a fourth process.
 * NO_LEGACIES leaves out the ends of keepers, which makes room for a deeper search.
 *
 * With LATE_KEEPERS the job has begun without one, and keeper 0 never runs. Before a keeper starts
 * on a copy of the folder from that time, commands may retire any ranks there.
 *
 * It checks that of any two logs on which ranks have relied, one is a beginning of the other. So no
 * view's number is given out twice, and no commit that has succeeded is lost.
 *
 * Each of these switches removes one rule:
 *   NO_TERMS         A rank goes back to an earlier keeper.
 *   NO_SETTLING      A rank relies on an entry as soon as its own copy has it.
 *   NO_ANCHORS       A keeper goes on with the ranks of its own host, unknown to all others.
 *   TRUST_OLD_LOG    A keeper that finds a founding in its storage is sure.
 *   RESTART_VOUCHES  A rank is excused by its restart, or by the word that it is dead.
 *   RETIRE_VOUCHES   The operator's command excuses a rank that is alive.
 *   MOST_VOUCH       A keeper is sure once most ranks have pledged.
 *   REFUSAL_IS_DEATH An anchor whose host refuses calls is dead. A firewall can do that to any.
 *   ANY_END_COUNTS   An anchor that is truly dead is not needed, whichever keeper saw it end.
 *   NO_GATE          A command writes to an old copy of the log while no keeper runs on it.
 *   EARLY_ANCHOR     The newcomer is an anchor before any other has heard of it.
 *   EXCUSES_ADD_UP   A keeper does without the old one's host and a dead rank at once.
 *   NO_WITNESS       A command writes to a folder that names no keeper, whatever the ranks know.
 *   FEW_FOUNDERS     A job's first keeper needs only the ranks that its own log has left.
 *   WORD_IS_ENOUGH   A keeper is sure before the others have the retirement of an excused rank.
 *   TRUST_UNHEARD    A keeper does without ranks of whose retirement no anchor has heard. That
 *                    rule would make up for NO_GATE and NO_WITNESS. A witness then always hears.
 * MAJORITIES is another design: most ranks must hold each entry, and most make a keeper sure.
 * With SHOW_TAKEOVER it fails once a later keeper has gone on without rank 0, and with
 * SHOW_MINORITY once one rank has gone on alone, which shows that they can.
 */
#include "check.pml"

#ifdef NEWCOMER
#define RANKS 4
#else
#define RANKS 3
#endif
#ifndef KEEPERS
#define KEEPERS 2
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef DEATHS
#define DEATHS 1
#endif
#ifdef MAJORITIES
#define MOST_VOUCH
#endif
#define EVERYONE (only(RANKS) - 1)
#define FOUNDERS 7
#define ADMISSION 4 /* The digits 1 to 3 retire a founder. */
#define DECISION 5 /* Plus the keeper's number. */
#define digit(log, i) (((log) >> (3 * (i))) & 7)
#define start_of(log, count) ((log) & (only(3 * (count)) - 1))
#define length_of(log) (((log) > 0) + ((log) > 7) + ((log) > 63) + ((log) > 511))
#define begins(log, start) (start_of(log, length_of(start)) == (start))
#define named_by(log, i) (only(digit(log, i)) >> 1)
#define named_in(log) (named_by(log, 0) | named_by(log, 1) | named_by(log, 2) | named_by(log, 3))
#define holders(log) (EVERYONE & (FOUNDERS ^ named_in(log)))
#define living(k) (holders(log[k]) & ~ended[k] & ~excused)
#define count_of(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define spares_its_host(k) (k == 0 && count_of(holders(log[k]) & ~1) >= 2)
#define append(entry) log[k] = log[k] | ((entry) << (3 * length_of(log[k])))

hidden byte one_history, nobody_takes_over, no_minority_goes_on;
hidden byte q, witnesses, copies, missing;

/* The keepers. Sets of them are bit masks too. */
short log[KEEPERS];
byte pledged[KEEPERS], anchors[KEEPERS], ended[KEEPERS], heard_by_any[KEEPERS];
byte started = 1, running = 1, sure = 1;

/* The ranks. A legacy is one more than the log with which a keeper was seen to end. */
short copy[RANKS], legacy[RANKS], next_legacy[RANKS];
byte term[RANKS];
byte heard[RANKS]; /* So many entries are known to every keeper that can rely on its pledge. */
byte moved; /* Those that have left a keeper which has their pledge. */
byte spared, next_spared; /* Those whose keeper has said that it does nothing with rank 0 alone. */
byte dead, excused, present = FOUNDERS, veterans = FOUNDERS;
byte fenced[RANKS], has_met_a_keeper, knows_a_sure_keeper; /* Only with LATE_KEEPERS. */
short relied_on;

inline choose_anchors() {
  anchors[k] = living(k) & (spares_its_host(k) -> ~1 : EVERYONE)
}

inline rely() {
  check(one_history, begins(log[k], relied_on) || begins(relied_on, log[k]));
  relied_on = max(relied_on, log[k]);
  veterans = veterans | holders(log[k]);
#ifdef SHOW_TAKEOVER
  check(nobody_takes_over, k == 0 || has(pledged[k] | excused, 0) || !has(running, 0));
#endif
#ifdef SHOW_MINORITY
  check(no_minority_goes_on, count_of(holders(log[k])) > 1);
#endif
}

#ifdef LATE_KEEPERS
#define hears_as_an_anchor(r, k) (has(sure, k) || !has(moved, r))
#else
#define hears_as_an_anchor(r, k) (has(sure, k) && (has(veterans & ~1, r) || log[k] == relied_on))
#endif

/* Whichever of the two has less of the log is given the rest. */
inline call() {
  if
  :: term[r] != k ->
#ifdef LATE_KEEPERS
     moved = moved | (pledged[term[r]] & only(r));
#endif
     term[r] = k; legacy[r] = next_legacy[r];
     spared = (spared & ~only(r)) | (next_spared & only(r))
  :: else
  fi;
  log[k] = max(log[k], copy[r]); copy[r] = log[k];
#ifndef TRUST_UNHEARD
  heard[r] = (k < KEEPERS - 1 && hears_as_an_anchor(r, k) -> length_of(log[k]) : heard[r]);
  heard_by_any[k] = (has(sure, k) || !has(holders(log[k]), r) -> heard_by_any[k] :
                     (hears_as_an_anchor(r, k) -> length_of(log[k]) : max(heard_by_any[k], heard[r])));
#endif
  next_legacy[r] = 0;
  next_spared = (next_spared & ~only(r)) | (spares_its_host(k) -> only(r) : 0);
  pledged[k] = pledged[k] |
               ((fenced[r] & holders(log[k])) == 0 || has(sure, k) || has(knows_a_sure_keeper, r) -> only(r) : 0);
#ifdef LATE_KEEPERS
#ifndef NO_WITNESS
  has_met_a_keeper = has_met_a_keeper | only(r);
#endif
  knows_a_sure_keeper = knows_a_sure_keeper | (has(sure, k) -> only(r) : 0);
#endif
#ifdef NO_SETTLING
  if
  :: has(sure, k) -> rely()
  :: else
  fi
#endif
}

/* Three ranks can tie only as one against one. */
#define outnumbers(ours, rivals) (((rivals) & ~excused) == 0 || count_of(ours) + ((ours) != 0 && (ours) < (rivals)) > count_of(rivals))
#if defined(LATE_KEEPERS) && !defined(FEW_FOUNDERS)
#define has_no_rivals(k) ((pledged[k] & holders(log[k]) & knows_a_sure_keeper) != 0 || outnumbers(living(k), EVERYONE & ~(living(k) | ended[k])))
#else
#define has_no_rivals(k) true
#endif

/* Rank r is the witness, and may get the fence. */
inline retire_without_a_keeper() {
  select(r : 0 .. RANKS - 1);
  if
  :: log[k] == 0 && !has(dead | has_met_a_keeper, r) ->
     append((r + 1) % 3 + 1);
     if
     :: append((r + 2) % 3 + 1)
     :: skip
     fi;
     if
     :: fenced[r] = fenced[r] | named_in(log[k])
#ifndef TRUST_UNHEARD
     :: skip
#endif
     fi
  :: skip
  fi
}

inline count_pledges() {
  missing = holders(log[k]) & ~pledged[k] & ~ended[k];
#ifndef TRUST_UNHEARD
  missing = missing | (holders(start_of(log[k], heard_by_any[k])) & ~holders(log[k]) & ~ended[k]);
#endif
  witnesses = 0;
  for (q : 0 .. RANKS - 1) {
    witnesses = witnesses + (has(holders(log[k]) & pledged[k], q) && term[q] == k && legacy[q] == legacy[r])
  }
  if
#ifdef WORD_IS_ENOUGH
  :: (missing & ~excused) == 0 ||
#else
  :: (missing & ~excused) == 0 && has(missing & holders(log[k]) & FOUNDERS, r) && length_of(log[k]) < ENTRIES ->
     append(r + 1); pledged[k] = 0
  :: (missing & (~excused | (holders(log[k]) & FOUNDERS))) == 0 ||
#endif
#ifdef MOST_VOUCH
     2 * count_of(pledged[k]) > RANKS ||
#endif
     (missing == 1 && pledged[k] != 0 && (holders(log[k]) & ~spared) == 1 && holders(log[k]) != 1) ||
#ifdef EXCUSES_ADD_UP
     ((missing & ~excused) == 1 && pledged[k] != 0 && (pledged[k] & ~spared) == 0) ||
#endif
     (legacy[r] > 0 && has(veterans & ~(spared & 1), r) && begins(log[k], legacy[r] - 1) && 2 * witnesses > count_of(holders(legacy[r] - 1))) ->
     sure = sure | only(k); heard_by_any[k] = 0; choose_anchors()
  :: else
  fi
}

inline settle() {
  copies = 0;
  for (q : 0 .. RANKS - 1) {
    copies = copies | (has(pledged[k], q) && term[q] == k && copy[q] == log[k] -> only(q) : 0)
  }
  missing = anchors[k] & ~ended[k] & ~excused;
#ifdef ANY_END_COUNTS
  missing = missing & ~dead;
#endif
#ifdef REFUSAL_IS_DEATH
  missing = missing & holders(log[k]);
#endif
  if
  :: (anchors[k] & holders(log[k]) & copies) != 0 -> choose_anchors()
  :: (anchors[k] & holders(log[k]) & copies) == 0 && missing == 0 ->
     anchors[k] = (k == 0 && !has(anchors[k] | ended[k] | excused, 0) -> 1 : living(k))
  :: else
  fi;
  if
  :: (holders(log[k]) & ~copies) == 0 &&
#ifndef NO_ANCHORS
     (holders(log[k]) & anchors[k]) != 0 &&
#endif
#ifdef MAJORITIES
     2 * count_of(holders(log[k])) > RANKS &&
#endif
     (holders(log[k]) & ~dead) != 0 -> rely(); choose_anchors()
  :: else
  fi
}

inline end_keeper() {
  running = running & ~only(k);
  for (r : 0 .. RANKS - 1) {
    if
    :: term[r] == k -> next_legacy[r] = (has(sure, k) -> log[k] + 1 : legacy[r])
    :: skip
    fi
  }
  pledged[k] = 0; anchors[k] = 0; ended[k] = 0; heard_by_any[k] = 0; sure = sure & ~only(k)
}

active proctype world() {
  byte r, k;
#ifdef LATE_KEEPERS
  running = 0; sure = 0;
#else
  pledged[0] = FOUNDERS; next_spared = FOUNDERS;
  choose_anchors();
#endif
end:
  do
  :: atomic {
       select(r : 0 .. RANKS - 1);
       select(k : 0 .. KEEPERS - 1);
       if
       :: has(running, k) && has(present & ~dead, r) &&
#ifndef NO_TERMS
          term[r] <= k &&
#endif
          (begins(log[k], copy[r]) || begins(copy[r], log[k])) -> d_step { call() }
       :: has(running & ~sure, k) && has_no_rivals(k) -> d_step { count_pledges() }
       :: has(running & sure, k) && r == 0 -> d_step { settle() }
       :: has(running & sure, k) && length_of(log[k]) < ENTRIES && has(holders(log[k]), r) ->
          if
          :: has(FOUNDERS, r) -> append(r + 1)
          :: append(DECISION + k)
#ifdef NEWCOMER
          :: present == FOUNDERS ->
             append(ADMISSION); present = EVERYONE; copy[3] = log[k]; term[3] = k;
#ifdef EARLY_ANCHOR
             anchors[k] = anchors[k] | only(3)
#endif
#endif
          fi
#ifndef NO_LEGACIES
       :: has(running, k) && r == 0 && k < KEEPERS - 1 -> end_keeper()
#endif
       :: k == started ->
          if
          :: log[k] = start_of(log[k - 1], r)
          :: log[k] = start_of(log[0], r)
          fi;
#ifdef NO_GATE
          if
          :: log[k] == 0 -> append(2); append(3)
          :: skip
          fi;
#endif
#ifdef LATE_KEEPERS
          retire_without_a_keeper();
#endif
          started++; running = running | only(k);
#ifdef TRUST_OLD_LOG
          sure = sure | only(k); choose_anchors()
#endif
       :: k == term[r] && has(present & ~dead, r) && count_of(dead) < DEATHS ->
          dead = dead | only(r);
          if
          :: has(pledged[k], r) -> ended[k] = ended[k] | only(r)
#ifdef RESTART_VOUCHES
          :: excused = dead
#elif defined(LATE_KEEPERS)
          :: relied_on == 0 -> excused = dead
#else
          :: dead == only(r) && holders(relied_on) != dead -> excused = dead
#endif
          :: skip
          fi
#ifdef RETIRE_VOUCHES
       :: k == 0 -> excused = excused | only(r)
#endif
       :: skip
       fi;
       r = 0; k = 0
     }
  od
}

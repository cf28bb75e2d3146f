/* Several keepers for one job (src/membership/mandate.cpp and follower.cpp).
 *
 * A log is a number, with one digit for each entry: it retires a rank, or it is a decision, which
 * stands for a view or a commit. Keeper 0 has founded the job, and shares a host with rank 0. Each
 * later one starts at any time with any beginning of an earlier one's log, which covers empty and
 * old disks, and the earlier ones may run on. A keeper's number is its term. The model has no
 * clocks. Any rank may call any keeper or none, and a keeper may retire anybody, which covers every
 * partition and pause. Ranks may see a keeper end. With two keepers one rank may die, and the
 * operator may say so, unless it had gone on alone.
 *
 * It checks that of any two logs on which ranks have relied, one is a beginning of the other. So no
 * view's number is given out twice, and no commit that has succeeded is lost.
 *
 * Each of these switches removes one rule:
 *   NO_TERMS         A rank goes back to an earlier keeper.
 *   NO_SETTLING      A rank relies on an entry as soon as its own copy has it.
 *   NO_ANCHORS       A keeper goes on with the ranks of its own host, unknown to all others.
 *   TRUST_OLD_LOG    A keeper that finds a founding in its storage is sure.
 *   RESTART_VOUCHES  A restarted process, with no copy of the log, pledges for its rank.
 *   RETIRE_VOUCHES   The operator's command excuses a rank that is alive.
 *   MOST_VOUCH       A keeper is sure once most ranks have pledged.
 * MAJORITIES is another design: most ranks must hold each entry, and most make a keeper sure.
 * With SHOW_TAKEOVER it fails once a later keeper has gone on without rank 0, and with
 * SHOW_MINORITY once one rank has gone on alone, which shows that they can.
 */
#include "check.pml"

#ifndef RANKS
#define RANKS 3
#endif
#ifndef KEEPERS
#define KEEPERS 2
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifdef MAJORITIES
#define MOST_VOUCH
#endif
#define EVERYONE (only(RANKS) - 1)
#define DECISION 5 /* Plus the keeper's number. The digits 1 to RANKS retire a rank. */
#define digit(log, i) (((log) >> (3 * (i))) & 7)
#define start_of(log, count) ((log) & (only(3 * (count)) - 1))
#define length_of(log) (((log) > 0) + ((log) > 7) + ((log) > 63) + ((log) > 511))
#define begins(log, start) (start_of(log, length_of(start)) == (start))
#define ended_by(log, i) (only(digit(log, i)) >> 1)
#define holders(log) (EVERYONE & ~(ended_by(log, 0) | ended_by(log, 1) | ended_by(log, 2) | ended_by(log, 3)))
#define count_of(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define spares_its_host(k) (k == 0 && count_of(holders(log[k]) & ~1) >= 2)

hidden byte one_history, nobody_takes_over, no_minority_goes_on;
hidden byte q, witnesses, copies, missing;

/* The keepers. Sets of them are bit masks too. */
short log[KEEPERS];
byte pledged[KEEPERS], anchors[KEEPERS];
byte started = 1, running = 1, sure = 1;

/* The ranks. A legacy is one more than the log with which a keeper was seen to end. */
short copy[RANKS], legacy[RANKS], next_legacy[RANKS];
byte term[RANKS];
byte spared, next_spared; /* Those whose keeper has said that it does nothing with rank 0 alone. */
byte dead, excused;
short relied_on;

inline choose_anchors() {
  anchors[k] = holders(log[k]) & (spares_its_host(k) -> ~1 : EVERYONE)
}

inline rely() {
  check(one_history, begins(log[k], relied_on) || begins(relied_on, log[k]));
  relied_on = max(relied_on, log[k]);
#ifdef SHOW_TAKEOVER
  check(nobody_takes_over, k == 0 || has(pledged[k] | excused, 0) || !has(running, 0));
#endif
#ifdef SHOW_MINORITY
  check(no_minority_goes_on, count_of(holders(log[k])) > 1);
#endif
}

/* Whichever of the two has less of the log is given the rest. */
inline call() {
  if
  :: term[r] != k ->
     term[r] = k; legacy[r] = next_legacy[r];
     spared = (spared & ~only(r)) | (next_spared & only(r))
  :: else
  fi;
  log[k] = max(log[k], copy[r]); copy[r] = log[k];
  next_legacy[r] = 0;
  next_spared = (next_spared & ~only(r)) | (spares_its_host(k) -> only(r) : 0);
  pledged[k] = pledged[k] | only(r);
#ifdef NO_SETTLING
  if
  :: has(sure, k) -> rely()
  :: else
  fi
#endif
}

inline count_pledges() {
  missing = holders(log[k]) & ~pledged[k];
  witnesses = 0;
  for (q : 0 .. RANKS - 1) {
    witnesses = witnesses + (has(holders(log[k]) & pledged[k], q) && term[q] == k && legacy[q] == legacy[r])
  }
  if
  :: (missing & ~excused) == 0 ||
#ifdef MOST_VOUCH
     2 * count_of(pledged[k]) > RANKS ||
#endif
     (missing == 1 && pledged[k] != 0 && (holders(log[k]) & ~spared) == 1 && holders(log[k]) != 1) ||
     (legacy[r] > 0 && begins(log[k], legacy[r] - 1) && 2 * witnesses > count_of(holders(legacy[r] - 1))) ->
     sure = sure | only(k); choose_anchors()
  :: else
  fi
}

inline settle() {
  copies = 0;
  for (q : 0 .. RANKS - 1) {
    copies = copies | (has(pledged[k], q) && term[q] == k && copy[q] == log[k] -> only(q) : 0)
  }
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
  pledged[k] = 0; anchors[k] = 0; sure = sure & ~only(k)
}

active proctype world() {
  byte r, k;
  choose_anchors();
end:
  do
  :: atomic {
       select(r : 0 .. RANKS - 1);
       select(k : 0 .. KEEPERS - 1);
       if
       :: has(running, k) && !has(dead, r) &&
#ifndef NO_TERMS
          term[r] <= k &&
#endif
          (begins(log[k], copy[r]) || begins(copy[r], log[k])) -> d_step { call() }
       :: has(running & ~sure, k) -> d_step { count_pledges() }
       :: has(running & sure, k) && r == 0 -> d_step { settle() }
       :: has(running & sure, k) && length_of(log[k]) < ENTRIES && has(holders(log[k]), r) ->
          if
          :: log[k] = log[k] | ((r + 1) << (3 * length_of(log[k])))
          :: log[k] = log[k] | ((DECISION + k) << (3 * length_of(log[k])))
          fi
       :: has(running, k) && r == 0 && k < KEEPERS - 1 -> end_keeper()
       :: k == started ->
          log[k] = start_of(log[k - 1], r);
          started++; running = running | only(k);
#ifdef TRUST_OLD_LOG
          sure = sure | only(k); choose_anchors()
#endif
       :: k == 0 && dead == 0 && KEEPERS == 2 ->
          dead = only(r);
#ifndef RESTART_VOUCHES
          excused = (holders(relied_on) == dead -> 0 : dead)
#else
          excused = dead
#endif
#ifdef RETIRE_VOUCHES
       :: k == 0 -> excused = excused | only(r)
#endif
       :: skip
       fi;
       r = 0; k = 0
     }
  od
}

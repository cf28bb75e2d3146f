/* "Only a majority goes on", for keepers that take over from each other (src/wire/majority.hpp).
 *
 * A log is a number, with one digit for each entry: it retires a founder, admits a newcomer, or is a
 * decision, which stands for a view or a commit. Keeper 0 has founded the job. A later one starts
 * at any time with nothing, and the earlier ones run on. A keeper's number is its term. There are no
 * clocks: any rank may call any keeper or none, which covers every pause and partition.
 *
 * A keeper takes over with the best log of the ranks that follow it. It knows some beginning of that
 * to be settled, and needs most of the holders at each later point. So does a keeper that settles an
 * entry, but that wins a tie, and leaves out the ranks that it has seen die while they followed it.
 *
 * It checks that of any two settled logs, one is a beginning of the other.
 *
 * Each of these switches removes one rule:
 *   NO_MAJORITY       A keeper settles an entry with any ranks that stay.
 *   LAST_SET_SETTLES  It counts only the holders after the change.
 *   LAST_SET_ELECTS   One that takes over counts only the holders at the end of its log.
 *   FIRST_SET_ELECTS  It counts only those of the last entry that it knows to be settled.
 *   TAKER_WINS_TIES   Half of the holders let it take over.
 *   TAKER_WITNESSES   It leaves out the dead, although the log does not have their deaths.
 *   ANY_DEATH_COUNTS  The sitting keeper leaves out a dead rank that had gone over to another. The
 *                     operator's word that a rank is dead says no more than this.
 * With SHOW_TAKEOVER it fails once a later keeper has settled an entry, and with SHOW_SURVIVOR once
 * one rank has gone on alone, which shows that they can.
 */
#include "check.pml"

#ifndef FOUNDERS
#define FOUNDERS 4
#endif
#ifndef NEWCOMERS
#define NEWCOMERS 0
#endif
#ifndef KEEPERS
#define KEEPERS 2
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef DEATHS
#define DEATHS 0
#endif
#define RANKS (FOUNDERS + NEWCOMERS)
#define DECISION 8 /* Plus the keeper's number. A lower digit is one more than the rank that it names. */
#define digit(log, i) (((log) >> (4 * (i))) & 15)
#define start_of(log, count) ((log) & (only(4 * (count)) - 1))
#define length_of(log) (((log) > 0) + ((log) > 15) + ((log) > 255))
#define begins(log, start) (start_of(log, length_of(start)) == (start))
#define named_by(log, i) ((only(digit(log, i)) >> 1) & (only(RANKS) - 1))
#define named_in(log) (named_by(log, 0) | named_by(log, 1) | named_by(log, 2))
#define holders(log) ((only(FOUNDERS) - 1) ^ named_in(log))
#define count_of(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define append(entry) log[k] = log[k] | ((entry) << (4 * length_of(log[k]))); have_it[k] = 0

hidden byte one_history, nobody_takes_over, nobody_goes_on_alone;
hidden byte at, counted, is_enough;

short log[KEEPERS];
byte log_term[KEEPERS], known_settled[KEEPERS], pledged[KEEPERS], have_it[KEEPERS], seen_dead[KEEPERS];
byte sitting = 1;

short copy[RANKS];
byte term[RANKS], copy_term[RANKS];
byte dead;
short settled;

/* Whether `side` has most of the holders after `first` entries, and after each count up to `last`. */
inline count(side, left_out, tie, first, last) {
  is_enough = true;
  for (at : first .. last) {
    counted = holders(start_of(log[k], at)) & ~(left_out);
    is_enough = is_enough && (counted & (side)) != 0 && 2 * count_of(counted & (side)) + tie > count_of(counted)
  }
}

inline call() {
  term[r] = k;
  if
  :: has(sitting, k) -> copy[r] = log[k]; copy_term[r] = k; have_it[k] = have_it[k] | only(r)
  :: else ->
     pledged[k] = pledged[k] | only(r);
     if
     :: copy_term[r] > log_term[k] || (copy_term[r] == log_term[k] && copy[r] > log[k]) ->
        log[k] = copy[r]; log_term[k] = copy_term[r]
     :: else
     fi
  fi
}

#ifdef TAKER_WINS_TIES
#define TAKERS_TIE 1
#else
#define TAKERS_TIE 0
#endif
#ifdef TAKER_WITNESSES
#define TAKERS_DEAD dead
#else
#define TAKERS_DEAD 0
#endif

/* It knows that the first r entries are settled. */
inline take_over() {
#if defined(LAST_SET_ELECTS)
  count(pledged[k], 0, 0, length_of(log[k]), length_of(log[k]));
#elif defined(FIRST_SET_ELECTS)
  count(pledged[k], 0, 0, r, r);
#else
  count(pledged[k], TAKERS_DEAD, TAKERS_TIE, r, length_of(log[k]));
#endif
  if
  :: is_enough -> sitting = sitting | only(k); known_settled[k] = r; pledged[k] = 0; log_term[k] = 0
  :: else
  fi
}

#ifdef ANY_DEATH_COUNTS
#define left_out_by(k) dead
#else
#define left_out_by(k) seen_dead[k]
#endif
#define staying(k) (have_it[k] & holders(log[k]))

inline settle() {
#if defined(NO_MAJORITY)
  is_enough = staying(k) != 0;
#elif defined(LAST_SET_SETTLES)
  count(staying(k), left_out_by(k), 1, length_of(log[k]), length_of(log[k]));
#else
  count(staying(k), left_out_by(k), 1, known_settled[k], length_of(log[k]));
#endif
  if
  :: is_enough ->
     check(one_history, begins(log[k], settled) || begins(settled, log[k]));
     settled = max(settled, log[k]); known_settled[k] = length_of(log[k]);
#ifdef SHOW_TAKEOVER
     check(nobody_takes_over, k == 0 || log[k] < DECISION);
#endif
#ifdef SHOW_SURVIVOR
     check(nobody_goes_on_alone, count_of(staying(k)) > 1);
#endif
  :: else
  fi
}

active proctype world() {
  byte r, k;
end:
  do
  :: atomic {
       select(r : 0 .. RANKS - 1);
       select(k : 0 .. KEEPERS - 1);
       if
       :: !has(dead, r) && term[r] <= k && (r < FOUNDERS || has(named_in(log[k]) | named_in(copy[r]), r)) ->
          d_step { call() }
       :: !has(sitting, k) && r <= length_of(log[k]) && begins(settled, start_of(log[k], r)) ->
          d_step { take_over() }
       :: has(sitting, k) && r == 0 -> d_step { settle() }
       :: has(sitting, k) && length_of(log[k]) < ENTRIES ->
          if
          :: !has(named_in(log[k]), r) -> append(r + 1)
          :: append(DECISION + k)
          fi
       :: k == term[r] && !has(dead, r) && count_of(dead) < DEATHS ->
          dead = dead | only(r); seen_dead[k] = seen_dead[k] | only(r); copy[r] = 0; copy_term[r] = 0
       :: skip
       fi;
       r = 0; k = 0
     }
  od
}

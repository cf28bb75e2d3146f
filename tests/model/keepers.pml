/* Keepers that take over from each other, as src/membership/mandate.cpp and follower.cpp do it.
 * majority.pml has the rule by itself. This adds old disks, diverging copies, and the votes that
 * count for less.
 *
 * A log is a number, with one digit for each entry: it retires a founder, admits a newcomer, or is a
 * decision, which stands for a view or a commit. Keeper 0 has founded the job. A later one starts at
 * any time with any beginning of an earlier one's log, and the earlier ones run on. A keeper's number
 * is its term. There are no clocks: any rank may call any keeper or none, and an answer may be lost.
 * The last DEATHS founders may die, and the keeper that each followed may see that. With EXCUSES, the operator
 * may tell a keeper that a rank is dead, if that keeper has every decision that was settled.
 *
 * With LATE_KEEPERS the job has begun without one, and keeper 0 never runs. A keeper then starts on a
 * copy of the folder in which commands have retired any ranks, each with a witness that had met no keeper.
 *
 * It checks that of any two logs that were backed or settled, one is a beginning of the other. An
 * excuse may undo a change that only the dead had, so with EXCUSES it checks only the settled.
 * It also checks that a holder can follow any keeper that is sure in its term or a later one: that
 * keeper's log has all that the rank has acted on, or will not drop. Otherwise a healthy rank is
 * retired. Keepers append without asking anybody, since one may be replaced at any moment.
 *
 * Each of these switches removes one rule:
 *   NO_TERMS        A rank goes back to an earlier keeper.
 *   TRUST_OLD_LOG   A keeper that finds a founding in its storage is sure.
 *   TRUST_ANY_ENTRY It takes all the changes in its log for backed.
 *   KEEP_CHANGES    A rank never drops a change, even one that is not backed.
 *   ACT_UNBACKED    It acts on a change at once, and so drops what it cannot take back.
 *   DROP_FOR_ANY    It drops entries for a keeper that is not sure.
 *   ANY_EXCUSE      The operator's word goes to a keeper that lacks a settled decision.
 *   FIRST_TIES_WIN  Half of the founders are enough for a first keeper, with or without the lowest.
 * With SHOW_TAKEOVER it fails once a later keeper has settled a decision without all the founders.
 */
#include "check.pml"

#ifndef FOUNDERS
#define FOUNDERS 3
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
#define ALL_FOUNDERS (only(FOUNDERS) - 1)
#define DECISION 8 /* Plus the keeper's number. A lower digit is one more than the rank that it names. */
#define digit(log, i) (((log) >> (4 * (i))) & 15)
#define start_of(log, count) ((log) & (only(4 * (count)) - 1))
#define length_of(log) (((log) > 0) + ((log) > 15) + ((log) > 255))
#define begins(log, start) (start_of(log, length_of(start)) == (start))
#define named_by(log, i) ((only(digit(log, i)) >> 1) & (only(RANKS) - 1))
#define named_in(log) (named_by(log, 0) | named_by(log, 1) | named_by(log, 2))
#define holders(log) (ALL_FOUNDERS ^ named_in(log))
#define last_change(log) (named_by(log, 2) -> 3 : (named_by(log, 1) -> 2 : named_by(log, 0) != 0))
#define ends_with_a_decision(log) (last_change(log) < length_of(log))
#define count_of(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))

hidden byte one_history, holder_can_follow, acts_are_kept, nobody_takes_over;
hidden byte at, counted, is_enough, in_favour, abstaining;
hidden short offered;

short log[KEEPERS];
/* `pledged` have all the log's changes, and `have_it` all its entries. */
byte backed[KEEPERS], pledged[KEEPERS], have_it[KEEPERS];
byte seen_dead[KEEPERS], excused[KEEPERS], joining[KEEPERS];
byte started = 1;
#ifdef LATE_KEEPERS
byte sure;
#else
byte sure = 1;
#endif

short copy[RANKS];
byte term[RANKS], known_backed[RANKS];
byte fenced[RANKS]; /* The retirements that a command has told it of. */
byte dead, knows_a_sure_keeper;
byte told_of_one; /* The keepers to which such a rank has reported. */
byte has_a_rival; /* Those that have heard of any other keeper. */
short relied_on;

inline rely_on(entries) {
  check(one_history, begins(entries, relied_on) || begins(relied_on, entries));
  relied_on = max(relied_on, entries)
}

/* membership::carries */
inline count(tie) {
  is_enough = true;
  for (at : backed[k] .. length_of(log[k])) {
    counted = holders(start_of(log[k], at)) & ~(seen_dead[k] & ~in_favour) & ~joining[k];
    is_enough = is_enough && ((counted & ~in_favour & ~abstaining) == 0 ||
                              2 * count_of(counted & in_favour) + (tie) > count_of(counted))
  }
}

inline take_over() {
  in_favour = pledged[k] & holders(log[k]) & ~excused[k];
  abstaining = excused[k];
  abstaining = abstaining | (in_favour & ~ALL_FOUNDERS & ~knows_a_sure_keeper);
  in_favour = in_favour & ~abstaining;
#ifdef FIRST_TIES_WIN
  count(!has(told_of_one | has_a_rival, k));
#else
  count(!has(told_of_one | has_a_rival, k) && has(in_favour, 0));
#endif
  is_enough = is_enough && (has(told_of_one, k) ||
                            (holders(log[k]) & ~in_favour & ~abstaining & ~seen_dead[k]) == 0);
#ifdef TRUST_OLD_LOG
  is_enough = true;
#endif
  sure = sure | (is_enough -> only(k) : 0);
  told_of_one = told_of_one | sure
}

/* An operator's word that was true stays so if a keeper settles what only the dead could have heard. */
#ifdef EXCUSES
#define listeners (holders(log[k]) & ~dead)
#else
#define listeners holders(log[k])
#endif

inline back_and_settle() {
  in_favour = pledged[k] & holders(log[k]) & ~excused[k] & ~seen_dead[k];
  abstaining = excused[k];
  count(1);
  if
  :: is_enough && backed[k] < last_change(log[k]) ->
     backed[k] = last_change(log[k]);
#ifndef EXCUSES
     rely_on(start_of(log[k], backed[k]))
#endif
  :: else
  fi;
  if
  :: backed[k] >= last_change(log[k]) && ends_with_a_decision(log[k]) && listeners != 0 &&
     (holders(log[k]) & ~have_it[k]) == 0 ->
     rely_on(log[k]);
#ifdef SHOW_TAKEOVER
     check(nobody_takes_over, k == 0 || holders(log[k]) == ALL_FOUNDERS);
#endif
  :: else
  fi
}

inline change_log(entries) {
  offered = entries;
  pledged[k] = (named_in(offered) == named_in(log[k]) -> pledged[k] : 0);
  have_it[k] = 0;
  log[k] = offered
}
#define append(entry) change_log(log[k] | ((entry) << (4 * length_of(log[k]))))

inline report() {
  backed[k] = max(backed[k], known_backed[r]);
  has_a_rival = has_a_rival | (term[r] != 0 && term[r] != k && !has(told_of_one, k) -> only(k) : 0);
  joining[k] = joining[k] & ~only(r);
  told_of_one = told_of_one | (has(knows_a_sure_keeper, r) -> only(k) : 0);
  is_enough = has(sure, k) || has(knows_a_sure_keeper, r) || (fenced[r] & ~named_in(copy[r])) == 0;
  is_enough = is_enough && term[r] == k && named_in(copy[r]) == named_in(log[k]);
  pledged[k] = pledged[k] | (is_enough -> only(r) : 0);
  have_it[k] = have_it[k] | (is_enough && copy[r] == log[k] && ends_with_a_decision(log[k]) -> only(r) : 0)
}

inline take_answer() {
  term[r] = k; copy[r] = log[k];
  if
  :: has(sure, k) ->
     known_backed[r] = max(known_backed[r], backed[k]);
     knows_a_sure_keeper = knows_a_sure_keeper | only(r)
  :: else
  fi
}

#ifdef NO_TERMS
#define may_call true
#else
#define may_call (term[r] <= k)
#endif
/* A newcomer's own entry is backed before it reports. */
#define own_change(r) (named_by(copy[r], 0) == only(r) -> 1 : (named_by(copy[r], 1) == only(r) -> 2 : 3))
#define backed_at(r) (r < FOUNDERS -> known_backed[r] : max(known_backed[r], own_change(r)))
#ifdef KEEP_CHANGES
#define kept_by(r) last_change(copy[r])
#else
#define kept_by(r) backed_at(r)
#endif
#ifdef ACT_UNBACKED
#define acted_on_by(r) last_change(copy[r])
#else
#define acted_on_by(r) backed_at(r)
#endif
#ifdef ANY_EXCUSE
#define may_excuse true
#else
#define may_excuse begins(log[k], relied_on)
#endif
#ifdef DROP_FOR_ANY
#define may_drop true
#else
#define may_drop has(sure, k)
#endif
#ifdef LATE_KEEPERS
#define runs(k) (k > 0 && k < started)
#else
#define runs(k) (k < started)
#endif

/* Follower::take_refusal */
inline drop() {
  if
  :: length_of(copy[r]) > kept_by(r) ->
     check(acts_are_kept, length_of(copy[r]) > acted_on_by(r));
     term[r] = k; copy[r] = start_of(copy[r], length_of(copy[r]) - 1)
  :: else ->
#ifndef EXCUSES
     check(holder_can_follow, !has(sure, k) || !has(holders(log[k]), r));
#endif
     skip
  fi
}

active proctype world() {
  byte r, k;
  told_of_one = sure;
end:
  do
  :: atomic {
       select(r : 0 .. RANKS - 1);
       select(k : 0 .. KEEPERS - 1);
       if
       :: runs(k) && !has(dead, r) && may_call && (r < FOUNDERS || has(named_in(copy[r]), r)) ->
          if
          :: begins(log[k], copy[r]) ->
             d_step { report() }
             if
             :: d_step { take_answer() }
             :: skip
             fi
          :: copy[r] != log[k] && begins(copy[r], log[k]) -> d_step { change_log(copy[r]) }
          :: !begins(log[k], copy[r]) && !begins(copy[r], log[k]) && may_drop -> d_step { drop() }
          :: skip
          fi
       :: k < started && started < KEEPERS && r <= length_of(log[k]) ->
          log[started] = start_of(log[k], r);
#ifdef TRUST_ANY_ENTRY
          backed[started] = last_change(log[started]);
#endif
          started++
#ifdef LATE_KEEPERS
       :: k == started && length_of(log[k]) < ENTRIES && !has(named_in(log[k]), r) ->
          append(r + 1);
          select(r : 0 .. RANKS - 1);
          if
          :: has(holders(log[k]), r) && term[r] == 0 -> fenced[r] = fenced[r] | named_in(log[k])
          :: else -> log[k] = start_of(log[k], length_of(log[k]) - 1)
          fi
       :: k == started && r == 0 -> started++
#endif
       :: runs(k) && !has(sure, k) && r == 0 -> d_step { take_over() }
       :: has(sure, k) && r == 0 -> d_step { back_and_settle() }
       :: has(sure, k) && length_of(log[k]) < ENTRIES && r == 0 -> append(DECISION + k)
       :: has(sure, k) && length_of(log[k]) < ENTRIES && !has(named_in(log[k]), r) &&
          (r < FOUNDERS || copy[r] == 0) ->
          append(r + 1);
          if
          :: r >= FOUNDERS -> copy[r] = log[k]; joining[k] = joining[k] | only(r)
          :: else
          fi
       :: k == term[r] && r < FOUNDERS && r >= FOUNDERS - DEATHS && !has(dead, r) ->
          dead = dead | only(r); copy[r] = 0; known_backed[r] = 0;
          if
          :: seen_dead[k] = seen_dead[k] | only(r)
          :: skip
          fi
#ifdef EXCUSES
       :: k > 0 && runs(k) && has(dead, r) && may_excuse -> excused[k] = excused[k] | only(r)
#endif
       :: skip
       fi;
       r = 0; k = 0
     }
  od
}

/* Views and commits, with a keeper that is restarted with an old log (src/membership/arbiter.cpp).
 *
 * A log is a number, with one digit for each entry: it retires a rank, begins a view, or commits.
 * Each rank has a copy. A call shows the keeper that copy, may bring the rest of the keeper's log
 * back, and may then deliver a report. The model has no clocks. The keeper may retire anybody at
 * any time, which covers every partition, pause and choice, and it may lose the end of its log.
 *
 * It checks that all ranks which are given a view of one number are given the same, with the same
 * commits before it; that no view begins while a member still works in the last; and that a commit
 * which has succeeded comes before every later view. A rank need not wait for its commit, which may
 * stay pending after the rank has its entry, and must still count in no other view.
 *
 * Ranks rely on an entry at once here, so a restarted keeper needs them all. keepers.pml has the
 * settling that lets a majority do.
 *
 * Each of these switches removes one rule:
 *   NO_DIGEST         A report counts although its rank knows entries that the keeper does not.
 *   TRUST_OLD_LOG     A restarted keeper decides before all its ranks have reported.
 *   TRUST_ONE_COPY    It is sure once one rank has given it the entries that it lacked.
 *   KEEP_OLD_REPORTS  A report of readiness still counts after its view has begun.
 *   LATE_COMMITS      A commit is entered although its view is over.
 *   UNNAMED_VIEW      A commit counts for the newest view in its rank's copy.
 * With SHOW_RESTART it fails once a restarted keeper has made a view, which shows that it can.
 */
#include "check.pml"

#ifndef RANKS
#define RANKS 3
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
/* The digits 1 to RANKS retire a rank. */
#define VIEW 6
#define COMMIT 7
#define EVERYONE (only(RANKS) - 1)
#define digit(log, i) (((log) >> (3 * (i))) & 7)
#define start_of(log, count) ((log) & (only(3 * (count)) - 1))

hidden byte views_agree, members_have_asked, commit_is_kept, no_restarted_keeper_decides;
hidden byte commit_is_in_its_view;
hidden byte i, holders, views, view_end, commits_in_first;

/* The keeper. */
short log;
byte length;
byte vouched = EVERYONE;
bool is_sure = true;
byte restarts;
byte ready_in[RANKS]; /* One more than the view in which the rank last reported itself ready. */
byte commit_view; /* Of the commit that it has been asked for, or 0. */

/* The ranks. Rank 0 commits once, in view 1. */
short copy[RANKS];
byte copied[RANKS];
byte taken[RANKS];
byte asking = EVERYONE;
bool is_committing, has_committed;
short given[ENTRIES + 1]; /* The log up to each view that some rank has been given. */

inline read(from, count) {
  holders = EVERYONE; views = 0; view_end = 0; commits_in_first = 0;
  for (i : 1 .. count) {
    if
    :: digit(from, i - 1) == VIEW -> views++; view_end = i
    :: digit(from, i - 1) == COMMIT -> commits_in_first++
    :: else -> holders = holders & ~only(digit(from, i - 1) - 1)
    fi
  }
}

inline append(entry) {
  log = log | ((entry) << (3 * length));
  length++
}

inline learn(r) {
  copy[r] = copy[r] | (log - start_of(log, copied[r]));
  copied[r] = length;
  read(copy[r], copied[r]);
  if
  :: r == 0 && is_committing && commits_in_first > 0 -> is_committing = false; has_committed = true
  :: true /* Its entry is not settled yet. */
  fi;
  if
  :: has(asking, r) && views > taken[r] && has(holders, r) ->
     check(views_agree, given[views] == 0 || given[views] == start_of(copy[r], view_end));
     given[views] = start_of(copy[r], view_end);
     taken[r] = views;
     asking = asking & ~only(r)
  :: else
  fi;
  if
  :: has_committed && given[2] != 0 ->
     commits_in_first = 0;
     for (i : 0 .. ENTRIES - 1) {
       commits_in_first = commits_in_first + (digit(given[2], i) == COMMIT)
     }
     check(commit_is_kept, commits_in_first > 0)
  :: else
  fi
}

/* The report was made before the call, so it does not know what the answer brings. */
inline report(r) {
  read(copy[r], copied[r]);
  vouched = vouched | only(r);
  ready_in[r] = (has(asking, r) -> views + 1 : 0);
#ifdef UNNAMED_VIEW
  commit_view = (r == 0 && is_committing -> views : commit_view)
#else
  commit_view = (r == 0 && is_committing -> 1 : commit_view)
#endif
}

inline begin_view() {
  is_due = holders != 0;
  for (q : 0 .. RANKS - 1) {
#ifdef KEEP_OLD_REPORTS
    is_due = is_due && (!has(holders, q) || ready_in[q] > 0)
#else
    is_due = is_due && (!has(holders, q) || ready_in[q] == views + 1)
#endif
  }
  if
  :: is_due ->
     for (q : 0 .. RANKS - 1) {
       check(members_have_asked, !has(holders, q) || has(asking, q))
     }
#ifdef SHOW_RESTART
     check(no_restarted_keeper_decides, restarts == 0);
#endif
     append(VIEW)
  :: else
  fi
}

active proctype world() {
  byte r, q;
  bool is_due;
end:
  do
  :: atomic {
       select(r : 0 .. RANKS - 1);
       if
       /* A call. The keeper takes the report only after the rank has had the answer. */
#ifdef NO_DIGEST
       :: report(r)
#endif
       :: copied[r] <= length && start_of(log, copied[r]) == copy[r] ->
          if
          :: report(r)
          :: skip
          fi;
          learn(r)
       /* The keeper's log is a beginning of the rank's copy, so it is given the rest. */
       :: copied[r] > length && start_of(copy[r], length) == log ->
          log = copy[r]; length = copied[r];
#ifndef TRUST_ONE_COPY
          is_sure = false; vouched = 0;
#else
          is_sure = true;
#endif
          commit_view = 0;
          for (q : 0 .. RANKS - 1) { ready_in[q] = 0 }
       :: asking = asking | only(r)
       :: r == 0 && taken[0] == 1 && !has(asking, 0) && !has_committed -> is_committing = true
       :: length < ENTRIES ->
          read(log, length);
#if defined(TRUST_OLD_LOG)
          is_sure = true;
#else
          is_sure = is_sure || (holders & ~vouched) == 0;
#endif
          if
          :: is_sure && has(holders, r) -> append(r + 1)
          :: is_sure && r == 0 -> begin_view()
#ifdef LATE_COMMITS
          :: is_sure && commit_view != 0 && commits_in_first == 0 -> append(COMMIT)
#else
          :: is_sure && commit_view != 0 && commit_view == views && view_end == length ->
             check(commit_is_in_its_view, views == 1);
             append(COMMIT)
#endif
          :: skip
          fi
       :: r == 0 && restarts == 0 ->
          select(q : 0 .. ENTRIES);
          length = min(length, q);
          log = start_of(log, length);
          restarts++; is_sure = false; vouched = 0;
          commit_view = 0;
          for (q : 0 .. RANKS - 1) { ready_in[q] = 0 }
       fi;
       r = 0; q = 0; is_due = false
     }
  od
}

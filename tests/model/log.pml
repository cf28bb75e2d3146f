/* The job's log, and a replacement's roll call (src/membership).
 *
 * Processes 0 to RANKS - 1 found the job. Entry k of the log names a rank: it ends that rank's
 * earlier processes and, unless it only retires them, starts process RANKS + k. What a process
 * knows is a set of entries. The model has no clocks, and any step may be put off for ever, which
 * covers pauses, cuts and firewalls.
 *
 * A rank completes a receive in two steps, as the code does: it checks the sender, and then it
 * pushes the completion. It answers no call in between. An answer stands also for the same word in a
 * report, which the keeper passes on later.
 *
 * It checks that once a replacement's join has returned, no process that still held a rank in that
 * replacement's log completes a receive from a process that the same log has ended.
 *
 * It also checks that no state is a deadlock: if the faults stop there, and the log has ended every
 * process that has crashed, then every join of a process that holds a rank returns.
 *
 * Each of these switches removes one rule:
 *   NO_LOG             A replacement knows only its own entry, and what ranks tell it.
 *   BELIEVE_REFUSALS   A rank that does not answer is taken for dead.
 *   ANY_ANSWER_COUNTS  An answer counts although its sender has yet to read the vacancies.
 *   KEEP_OLD_ANSWERS   Answers still count after the log has grown.
 *   CLOSE_BEFORE_PUSH  A rank says that it has closed while a completion is still to come.
 *   ONLY_RANKS_ANSWER  A process answers no fence while it is joining.
 *   READ_LOG_ONCE      A replacement does not read the log again.
 *   WAIT_FOR_CLOSED    A process that has closed is not excused.
 * With SHOW_JOINS it fails once every entry's process has joined, which shows that they can.
 */
#include "check.pml"

#ifndef RANKS
#define RANKS 3
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#define PROCESSES (RANKS + ENTRIES)
#define NOBODY 255

mtype = { unborn, joining, running, crashed, closed, retired };

hidden byte old_life_is_rejected, some_entry_has_no_join;

mtype state[PROCESSES] = unborn;
byte rank[PROCESSES];
byte known[PROCESSES];
byte checked[PROCESSES] = NOBODY; /* The sender of the receive that it is about to complete. */
byte answered[PROCESSES];         /* The processes that have acknowledged its log. */
byte length;
byte naming[RANKS]; /* The entries that name each rank. */
byte promised;      /* The entries in the log of any join that has returned. */
byte joins;

#define whole_log (only(length) - 1)
#define entries_after(p) (p < RANKS -> 255 : (255 << (p - RANKS + 1)))
#define is_ended(p, entries) (((entries) & naming[rank[p]] & entries_after(p)) != 0)
#define is_named(p, entries) (p < RANKS || (state[p] != retired && has(entries, p - RANKS)))
#define holds(p, entries) (is_named(p, entries) && !is_ended(p, entries))
#define is_alive(p) (state[p] == joining || state[p] == running)

#ifdef ONLY_RANKS_ANSWER
#define takes_calls(p) (state[p] == running && checked[p] == NOBODY)
#else
#define takes_calls(p) (is_alive(p) && checked[p] == NOBODY)
#endif
#ifdef READ_LOG_ONCE
#define reads_log(p) (state[p] == running && checked[p] == NOBODY)
#else
#define reads_log(p) (is_alive(p) && checked[p] == NOBODY)
#endif
#ifdef WAIT_FOR_CLOSED
#define is_excused(p) false
#else
#define is_excused(p) (state[p] == closed)
#endif
#define can_fence(p, q) (state[p] == joining && state[q] == running && checked[q] == NOBODY)
#define can_be_answered(p, q) (state[p] == joining && p != q && holds(q, known[p]) && takes_calls(q))

inline append_entry(p, r) {
  rank[p] = r;
  naming[r] = naming[r] | only(length);
  length++;
#ifdef NO_LOG
  state[p] = joining;
  known[p] = only(length - 1)
#else
  if
  :: state[p] = joining; known[p] = whole_log
  :: state[p] = retired
  fi
#endif
}

inline follow(p, entries) {
  if
  :: (entries) & ~known[p] ->
     known[p] = known[p] | (entries);
#ifndef KEEP_OLD_ANSWERS
     answered[p] = 0
#endif
  :: else
  fi
}

inline fence(p, q) { known[q] = known[q] | known[p] }

inline take_answer(p, q) {
#ifdef NO_LOG
  follow(p, known[q]);
#endif
  if
#ifndef ANY_ANSWER_COUNTS
  :: known[p] & ~known[q]
#endif
  :: else -> answered[p] = answered[p] | only(q)
  fi
}

inline try_to_return(p) {
  is_complete = true;
  for (q : 0 .. PROCESSES - 1) {
    if
    :: q != p && holds(q, known[p]) && !is_excused(q) && !has(answered[p], q) ->
       is_complete = false
    :: else
    fi
  }
  if
  :: is_complete ->
     state[p] = running;
     answered[p] = 0;
     promised = promised | known[p];
#ifdef SHOW_JOINS
     joins++;
     check(some_entry_has_no_join, joins < ENTRIES)
#endif
  :: else
  fi
}

/* The replacements take their own steps, with no fault, no new entry and no word from the keeper. */
inline settle() {
  for (p : 0 .. PROCESSES - 1) {
    checked[p] = NOBODY;
    if
    :: state[p] == joining && reads_log(p) -> follow(p, whole_log)
    :: else
    fi
  }
  for (p : 0 .. PROCESSES - 1) {
    for (q : 0 .. PROCESSES - 1) {
      if
      :: can_fence(p, q) -> fence(p, q)
      :: else
      fi;
      if
      :: can_be_answered(p, q) -> take_answer(p, q)
      :: else
      fi
    }
    if
    :: state[p] == joining -> try_to_return(p)
    :: else
    fi;
    is_waiting = is_waiting || (state[p] == joining && holds(p, whole_log));
    may_wait = may_wait || (state[p] == crashed && holds(p, whole_log))
  }
  /* All runs then end in the same few states. */
  for (p : 0 .. PROCESSES - 1) { state[p] = unborn; known[p] = 0; answered[p] = 0 }
  promised = 0
}

active proctype world() {
  byte p, q;
  bool is_complete, is_waiting, may_wait;
  d_step {
    for (p : 0 .. RANKS - 1) { rank[p] = p; state[p] = running }
    p = 0
  }
  do
  :: atomic {
       select(p : 0 .. PROCESSES - 1);
       select(q : 0 .. PROCESSES - 1);
       if
       :: p == RANKS + length && q < RANKS -> append_entry(p, q)
#ifndef NO_LOG
       /* A replacement reads the log again, or the keeper announces it to a running rank. */
       :: reads_log(p) && q == 0 -> follow(p, whole_log)
#endif
       /* The vacancies of a fence reach a running rank. */
       :: can_fence(p, q) -> fence(p, q)
       :: can_be_answered(p, q) -> take_answer(p, q)
#ifdef BELIEVE_REFUSALS
       :: state[p] == joining && checked[q] != NOBODY -> answered[p] = answered[p] | only(q)
#endif
       :: state[p] == joining && q == 0 -> try_to_return(p)
       /* A receive: the check, and then the push. */
       :: state[p] == running && checked[p] == NOBODY && rank[p] != rank[q] &&
          state[q] != unborn && holds(q, known[p]) && !is_ended(p, known[p]) ->
          checked[p] = q
       :: checked[p] == q ->
          check(old_life_is_rejected, !is_ended(q, promised) || is_ended(p, promised));
          checked[p] = NOBODY
#ifdef CLOSE_BEFORE_PUSH
       :: state[p] == running && q == 0 -> state[p] = closed
#else
       :: state[p] == running && q == 0 && checked[p] == NOBODY -> state[p] = closed; known[p] = 0
#endif
       :: is_alive(p) && q == 0 ->
          state[p] = crashed; checked[p] = NOBODY; known[p] = 0; answered[p] = 0
       :: skip
       fi;
       p = 0; q = 0; is_complete = false
     }
#if !defined(NO_LOG) && !defined(SHOW_JOINS)
  :: d_step { settle() }; break
#endif
  od;
  !is_waiting || may_wait
}

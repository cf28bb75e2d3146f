/* A planned departure loses no copy of a checkpoint, and none that a fault would have left.
 *
 * A job saves twice at most. Any ranks are put on the plan and taken off again at any time, and a
 * save sees the plan as it was at some earlier moment. The keeper may be replaced by one that lacks
 * the last entries, unless they are settled. One rank may crash. The state is one part, and each
 * rank is a host.
 *
 * Switches that remove a rule:
 *   COPIES_ANYWHERE      A save with a notice may put a copy on a leaver.
 *   WHOLE_PLAN           The keeper dismisses all that are due, and not only those of the notice.
 *   ANY_COMMIT           A request counts even if a later commit has been entered since.
 *   LEAVE_UNSETTLED      A leaver goes as soon as it has seen the entry.
 *   KEEP_THE_DISMISSED   A view may begin with a rank that has been dismissed.
 */
#include "check.pml"

#define RANKS 4
#define ALL ((1 << RANKS) - 1)
#define SAVES 2
#define bit_of(rank) (1 << (rank))
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

hidden byte copies_survive, nobody_leaves;

byte running = ALL;
byte members = ALL;  /* Of the present view. */
bool is_over;
byte crashes;

/* The log, and as much of it as is settled. */
byte due, commit, dismissed;
byte settled_commit, settled_dismissed;

byte notice;             /* What the program has heard of `due`. */
byte saves;
byte copies[SAVES + 1];  /* Who has each checkpoint. */
byte asked_at, asked_for; /* A request to apply the plan, which may be slow to arrive. */

/* Two copies are left, less one for a crash. */
inline check_copies() {
  check(copies_survive, count(copies[commit] & running) + crashes >= 2)
}

inline pick(rank) {
  if
  :: rank = 0
  :: rank = 1
  :: rank = 2
  :: rank = 3
  fi
}

active proctype job() {
  byte one, other, avoided;
  copies[0] = 3;
end:
  do
  :: atomic {  /* The operator changes the plan, for two of the ranks. */
       if
       :: due = due ^ 1
       :: due = due ^ 2
       fi
     }
  :: notice = due & members
  :: atomic {  /* A save, and its commit. */
       !is_over && saves < SAVES && (members & ~running) == 0 && commit == settled_commit;
       pick(one);
       pick(other);
#ifdef COPIES_ANYWHERE
       avoided = 0;
#else
       avoided = notice;
#endif
       if
       :: one < other && ((bit_of(one) | bit_of(other)) & ~(members & ~avoided)) == 0 ->
          saves++;
          commit = saves;
          copies[commit] = bit_of(one) | bit_of(other);
          if
          :: notice != 0 -> asked_at = commit; asked_for = notice
          :: skip
          fi
       :: else
       fi;
       one = 0; other = 0; avoided = 0
     }
  :: atomic {  /* The keeper applies the plan. */
#ifdef ANY_COMMIT
       !is_over && asked_at != 0 && (due & asked_for) != 0;
#else
       !is_over && asked_at != 0 && asked_at == commit && (due & asked_for) != 0;
#endif
#ifdef WHOLE_PLAN
       dismissed = dismissed | due;
#else
       dismissed = dismissed | (due & asked_for);
#endif
       is_over = true
     }
  :: atomic { settled_commit = commit; settled_dismissed = dismissed }
  :: atomic {  /* Another keeper takes over, without the entries that were not settled. */
       commit != settled_commit || dismissed != settled_dismissed;
       commit = settled_commit;
       dismissed = settled_dismissed;
       check_copies()
     }
  :: atomic {  /* A dismissed rank ends its sessions. */
       pick(one);
#ifdef LEAVE_UNSETTLED
       running = running & ~(bit_of(one) & dismissed);
#else
       running = running & ~(bit_of(one) & settled_dismissed);
#endif
       one = 0;
#ifdef SHOW_DEPARTURE
       check(nobody_leaves, crashes > 0 || running == ALL);
#endif
       check_copies()
     }
  :: atomic {
       crashes == 0;
       pick(one);
       running = running & ~bit_of(one);
       one = 0;
       crashes++;
       check_copies()
     }
  :: is_over = true
  :: atomic {  /* The next view. */
#ifdef KEEP_THE_DISMISSED
       is_over;
#else
       is_over && (dismissed & running) == 0;
#endif
       settled_commit = commit;
       settled_dismissed = dismissed;
       members = running;
       is_over = false;
       notice = 0; asked_at = 0; asked_for = 0
     }
  od
}

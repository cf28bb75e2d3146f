/* How jobs are named and founded (docs/reference/joining.md).
 *
 * Each rank is a script that runs two programs in turn. It may skip a program, try one again, be
 * killed at any point, or be restarted by a launcher. A report outlives its sender, so a job can be
 * founded with a process that has died. Any step may be put off for ever, which covers pauses and
 * cuts. What a replacement must do once it may enter a job is another model's subject.
 *
 * Scenarios:
 *   (none)    The programs have different stages, and a launcher restarts scripts.
 *   UNNAMED   They have no stage. A script may `exec` its last program.
 *   REUSED    The user starts the same name twice by hand, the second time after the first joined.
 *   SKIPPING  With REUSED: a rank skips the first program. No rule can make that safe.
 *
 * Switches that remove a rule:
 *   NO_STAGE_CHECK    Greetings do not compare stages.
 *   DEFAULT_FOR_ALL   A script's child has the default stage too.
 *   NO_MARKS          Taking a roster leaves no mark.
 *   ANYONE_REPLACES   A process that is no restart may enter a running job.
 */
#include "check.pml"

#define N 3
#define PROGRAMS 2
#define NOBODY 255

#if defined(UNNAMED) || defined(REUSED)
#define name_of(program) 0
#else
#define name_of(program) (program)
#endif
#ifdef NO_STAGE_CHECK
#define can_talk(a, b) true
#else
#define can_talk(a, b) (name_of(program[a]) == name_of(program[b]))
#endif
#ifdef NO_MARKS
#define is_marked(r) false
#else
#define is_marked(r) has(marks[r], name_of(program[r]))
#endif
#ifdef ANYONE_REPLACES
#define may_replace(r) true
#else
#define may_replace(r) restarted[r]
#endif
#if defined(UNNAMED) && !defined(DEFAULT_FOR_ALL)
#define has_stage(r) (program[r] == PROGRAMS - 1)
#else
#define has_stage(r) true
#endif
#if defined(REUSED) && !defined(SKIPPING)
#define may_go_on(r) has_joined[r]
#else
#define may_go_on(r) true
#endif
#ifdef REUSED
#define RESTARTS 0
#else
#define RESTARTS 2
#endif

mtype = { between, gathering, searching, running };
mtype state[N] = between;
byte program[N];          /* Where the rank's script is. */
bool restarted[N];        /* LANDFALL_RESTARTED, which the script's later programs inherit. */
bool has_joined[N];
byte marks[N];            /* The names whose roster the rank has taken. */
byte report[N] = NOBODY;  /* At the gathering root: the program of the rank's last report. */
bool has_reported[N];     /* That report came from the rank's present process. */
byte roster[N] = NOBODY;  /* A roster that lists the present process: its root's program. */
byte restarts;
hidden byte one_job_is_one_program, no_second_job_runs;

inline enter(r, program_of_job) {
  check(one_job_is_one_program, program[r] == program_of_job);
  marks[r] = marks[r] | only(name_of(program[r]));
  state[r] = running;
  has_joined[r] = true;
  roster[r] = NOBODY
}

inline forget_reports() {
  for (other : 1 .. N - 1) { report[other] = NOBODY; has_reported[other] = false }
}

active proctype world() {
  byte r, other;
end:
  do
  :: atomic {
       select(r : 0 .. N - 1);
       select(other : 0 .. N - 1);
       if
       :: state[r] == between && has_stage(r) && !is_marked(r) -> state[r] = gathering
       :: state[r] == between && has_stage(r) && is_marked(r) && may_replace(r) ->
          state[r] = searching
       :: state[r] == between && program[r] + 1 < PROGRAMS && may_go_on(r) ->
          program[r]++; has_joined[r] = false
       :: state[r] == between && restarts < RESTARTS ->
          restarts++; restarted[r] = true; program[r] = 0; has_joined[r] = false
       :: state[r] != between ->  /* The process finishes, gives up or is killed. */
          state[r] = between; has_reported[r] = false; roster[r] = NOBODY;
          if :: r == 0 -> forget_reports() :: else fi

       :: r != 0 && state[r] == gathering && state[0] == gathering && can_talk(r, 0) ->
          report[r] = program[r]; has_reported[r] = true
       :: state[0] == gathering && report[1] != NOBODY && report[2] != NOBODY ->
          for (other : 1 .. N - 1) {
            if :: has_reported[other] -> roster[other] = program[0] :: else fi
          }
          forget_reports();
          enter(0, program[0])
       :: state[r] == gathering && roster[r] != NOBODY -> enter(r, roster[r])

       /* The root may have died before it gave anyone the roster. */
       :: state[r] == searching && state[other] == gathering && !restarted[other] &&
          can_talk(r, other) -> state[r] = gathering
       :: (state[r] == gathering || state[r] == searching) && may_replace(r) &&
          state[other] == running && can_talk(r, other) -> enter(r, program[other])
       :: else
       fi;
#ifdef SHOW_SECOND_JOB
       check(no_second_job_runs, !(has(marks[1], 0) && has(marks[1], 1) && restarted[1]));
#endif
       r = 0; other = 0
     }
  od
}

# A hiccup at a stage's deadline, or an old log, fails a join (open)

**Found** by a model-made test of the keeper's verdicts. [Finds 2, 3 and 5](../finds/blames.md) give
the causes. Each fails a `join` with an error, and none loses data or gives a wrong answer.

**No fix was tried.** Asking the keeper again at the deadline would make a join that must fail
outlast `join_timeout`. Taking the roster from the log, and waiting for a log to grow, each add a
path to `join` that needs tests of its own.

**Test.** `blames/hiccup_at_a_stages_deadline`, `blames/cut_founder_gives_up` and
`blames/restart_races_an_old_log` are expected to fail. Each did in 20 of 20 runs. They are marked as
rare because each must hit a window of about a second, which a slower machine can miss.

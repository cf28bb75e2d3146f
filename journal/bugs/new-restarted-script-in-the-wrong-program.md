# A restarted script met the other ranks in the wrong program

**Found by.** A model-made test of the launcher, on real processes, each time after one kill under `run --hosts --restart`.

**How it showed.** A restart with `--resume` formed a job with the others' next program. A restart that skipped to
`solver 2` became its rank's replacement in `solver 1`. Both took the other program's messages as successes. And in a loop of two
programs, a correct restart was refused as one that had gone past its command.

**Cause.** The launcher knew only the command lines that had been through `join`. A new one may be the same program resumed or
the next one, and an old one may be a mistake or the next round.

**Fix.** A rank also reports which run it joined, whether its program exited with 0, and that its script came to another `join`.
A restart never joins a run that its rank is done with. It starts a job freely only after an exit with 0, and with a new command.
In the cases that stay in doubt it starts one only with ranks that wait with the very same command line.

**Not taken.** Comparing the founders' program names refuses jobs of several programs, and misses `python a.py; python b.py`.
Taking `close` for the end of a program is wrong for one that fails by an exception.

**Test.** `RestartedScript.*`. All four fail without the fix.

**Cost.** Under `--restart` on hosts, `join` adds an exit handler, and a plug-in that holds the library stays loaded. A program
that ends by `_exit` reports no success: a restart before its script's next `join` is taken for that program's, if the name is the same.
A rank whose script fails after its program has succeeded is no longer let back into that job.

**What the first fix broke.** A model-made test found that in a loop of one command, a rank that was killed in the next round's `join` could not
be replaced in that round, since it had been through the command. The mark of the next `join` now names its command
(`ThatDiedInTheJoinOfALoopsNextRoundIsReplacedInIt`). It also found that after a program that ends by `_exit`, or with another code than 0, a restart
into a next program with arguments of its own for each rank is refused. That stays: it looks just like the `--resume` that took the next program's data.

**The second fix.** A restart that skipped a stage still joined that stage's job after `_exit`, and always with a job folder. There it took
no fault, since the refusal of a second stage is itself a failure that gets restarted. A model-made test then showed that one kill does it anywhere, if it comes
after the stage's output is written, and so with the tomography example on two folders in turn.

Now a launcher's restart replaces a process only if it has that one's command line. With a folder the marks go to a file in it, which the restart reads by the same code as `run --hosts` does.
Between two programs, a restart used to wait only for `peer_timeout`. A rank that refuses calls now counts as on its way until the launcher
says that it has finished. The tests are `RestartedScript.OfALocalJob*`, `DoesNotJoinAStageThatEndedWithoutExitHandlers` and `WaitsFor*`, and
`a_restart_does_not_join_the_stage_that_it_skips` on a real Slurm.

`NextRun.InARanksScript*` had a script run its program again after a failure, and expected the restart after that to join. That is, mark for mark,
a loop whose first round ends by `_exit(0)` and whose second is refused and restarted. Its script now fails first, and runs the program again in the restart.

**Why the arguments must be the same.** A program writes its output and is then killed, and the restart runs `solver 2`. Or it is killed a moment
sooner, and the restart runs `solver 1 --resume`. The marks, the exit codes and the other ranks are the same, and only the meaning of the arguments differs.
So a rule admits both or neither, unless the script says which it is.

| Option | Outcome |
|---|---|
| Ask for the same arguments only if the program closed its node or exited, and the script did not fail with its code | Built first. It kept `--resume` after a crash, and with it the wrong data after a kill |
| Admit arguments that only add to the old ones | `solver`, then `solver --post`, would mix |
| Refuse every restart after `close` | Loses the job for each program that fails by an exception, and misses the kill |
| Learn the real exit status | Only the script has it, as the parent. It also misses the kill |

**Its cost.** A script that gives a restart other arguments, such as `--resume`, a date or a temporary path, must set `LANDFALL_RESTARTED=1`. Without it the job is lost,
with an error that says so. Under `run --hosts` that error comes only when the others give up, or at `join_timeout`. A restart that repeats a finished program waits for ranks that are doing other work, until they end or `join_timeout` does.

**What stays.** Rounds that have the very same command line. If one is killed after its work, or ends otherwise than by `exit(0)`, and the script fails before the next `join`, then
the restart of the next round is mark for mark a plain restart of that one. Refusing it would refuse every restart.

A restart into a stage with arguments of its own, after a stage that did not exit with 0, is refused. It looks just like the `--resume` that took
the next program's data. Admitting it when its name is new to the rank would be safe only if the waiting ranks had that name too, and helps no script of one program. That was not built.
Each of the two has a `RestartedScript` test among the known issues.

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

**What stays.** A restart that skips a stage still joins that stage's job, if the two have one program name and the launcher has no word of the
first one's success. That is so after `_exit`, and always with a job folder, where the refusal of a second stage is itself taken for a failure. The
second needs the exit handler to leave a note in the folder, which was not built. Two `RestartedScript` tests among the known issues show these. And between two
rounds of one command, a restart waits for the others only for `peer_timeout`, after which it has used up that restart.

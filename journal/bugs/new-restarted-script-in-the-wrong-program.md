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

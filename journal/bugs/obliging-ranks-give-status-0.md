# A job that said that it would fail gave status 0

**Found** by a model-made campaign whose program exits with 0 on SIGTERM, as many servers do. All hosts had the signal, the launcher
said "the job saves and then fails", and it gave 0 with no result.

**Cause.** The supervisor ended such a job by sending SIGTERM, and relied on the ranks to die of it. Usually a rank that had left as
planned made the status fail, but not if the signal came before the save.

**Fix.** A job that the supervisor has decided to end gives 143 if nothing else fails it, unless it has made its final commit and
ended by itself.

**Left as it was then,** and [mended since](obliged-signal-gives-0.md). A signal that the user sends to the launcher, or that an agent passes on with no drain, is for the program to judge.
If all ranks then exit with 0, so does the job.

**Test.** `pool/obliging_ranks_give_0` failed before.

# `top` missed a worker that had been in one task since before it began

**Found.** `launcher/top_misses_slow_rank` failed once on crowded cores. Beside 8 and 24 spinning processes on one core, 3 results of 12 missed
the rank. They were the first of their jobs.

**Cause.** A rank learnt of a worker only when that ran a probe. On a crowded core a task of 0.1 s lasts for seconds, and the free worker took every probe meanwhile.
A long task on a quiet host did the same.

**Fix.** The workers of Landfall's own queues are found by their threads' name. Those of other schedulers are still known only from probes, since
any other thread that is awake might be no worker, and `top` must not name the wrong rank.

**Test.** `launcher/top_misses_a_long_task`. Beside 12 spinning processes, the first two results of three jobs were all right.

**Cost.** A rank reads its threads' names once when `top` begins to watch.

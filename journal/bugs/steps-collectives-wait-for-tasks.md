# Collectives, saves and `block_on` waited for the workers' tasks

**How it showed.** In a model-made trial, an allreduce of 25 MiB took 22 s beside tasks of 4 s, and
0.18 s with a free worker. `block_on` hung when no other worker was free.

**Cause.** Each of their steps was a job in the ready queue.

**Fix, and what else was weighed.** See [the design](../only-the-programs-code-needs-a-worker.md).

**Tests.** `WithNoWorker.*` in tests/collectives and tests/checkpoint, and `BlockOn.*` in tests/store.

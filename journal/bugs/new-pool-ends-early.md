# `~ThreadPool` let idle workers go while a job still waited for another

**Found by** a model-made test of the ready queues.

**How it showed.** A callback waited for a reply with `block_on` while `main` returned. The reply's `closed` was
queued and never run, and the process never ended.

**Cause.** A worker ended as soon as the pool was stopping and the queue was empty.

**Fix.** Workers end only when no job runs either, apart from one that is itself destroying the pool.

My first version went on excusing one job after the destroying one had returned. A model-made attempt to break the
fix found that.

**Tests.** The two `ThreadPool.KeepsItsIdleWorkers` tests fail without the fix.

**Cost.** A counter under a lock that was already taken.

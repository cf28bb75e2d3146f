# A replaced process queues one batch of receives when it wakes (open, with no fix)

**Found by** a model-made test of the known bugs, in 6 of 35 jobs whose ranks were stopped in mid-stream.

**How it showed.** Two ranks that streamed to each other were stopped and replaced. When they woke, up to 511 receives between them entered the ready queue as successes,
after both replacements had joined. No rank of the job got one.

**Cause.** The thread had looked at its lease, and was stopped before its one `push` of that batch had taken effect.

**Why no fix is possible.** A receive completes when the program's own `ReadyQueue::push` takes it. Take any last check that Landfall makes before that call. A signal can
stop the thread after the check, and even after the call has begun, where no code of Landfall runs. The rest of the job cannot tell that process from a dead one, so it
must be able to replace it. When it wakes, its next instruction is the program's. Only these could prevent that:

| Remedy | Why not |
|---|---|
| A second look at the lease, just before the call | It only shortens the window, and taxes every batch |
| A timer that kills the process when its lease ends | A pause of the whole job, or a debugger, would end the job |
| A timer whose handler holds the thread until the lease is renewed | If the process was replaced, the thread is inside the program's queue, perhaps with its lock. It can only go on or exit |
| A restartable sequence | It can guard one store of Landfall's own, and no call of the program's |
| A replacement that waits for the old process | A lost host would then stop the job for good |

These were reasoned about, and none was built.

**What holds.** Each such receive had all its bytes, and its checksum, before the stop, while its sender was a rank. A member that is stopped so is different, since a replacement's
`join` waits for its answer. Nothing that a replaced process does can be committed.

**Test.** `keeper/stopped_batch_completes_late`, which is expected to fail. Its queue stops the process in the first line of `push`, so it shows the bug in every run.

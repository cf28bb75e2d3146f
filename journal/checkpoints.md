# Checkpoints, and a replay that resumes

## The problem

Views tell the survivors who goes on, but not from where. The tomography example spent 176 lines on readmission and on a
checkpoint file of its own, and could not shrink. `landfall replay` exited on any loss.

## The call

| Option | Verdict |
|---|---|
| Blocks under job-wide keys | Not built. Finding the holders needs an index of all blocks of all ranks |
| One image for each rank | Not built. It cannot say "all hold the same", or spread a lost rank's state |
| **Parts: any number, one saver each, restored by anyone** | Chosen. The census of holders is one allreduce of 8 bytes a part |
| Record the holders in the log's note | Not built. The note goes stale at each loss. A census finds what really exists, and the same step then replaces lost copies |

The steps block, on a thread of their own, so the protocol reads from top to bottom. The store moves the images.
Filling fresh memory cost a page fault for each 4 KiB: 2.1 million in a run that saves 1 GiB on each of four ranks. Huge pages
made that 11,000, and the run took three checkpoints in place of two (two runs each, on a loaded host).

`finish` came from thinking about the end of a job. Some ranks pass the last barrier and exit, while a fault fails it on the others,
which would then find half the copies gone and start from the beginning. [Views](views.md) says what happens to a rank that is killed after it.

## Cutting a graph

| Option | Verdict |
|---|---|
| Stop admitting tasks at a cut, drain and save | Not built. Workers stand idle for each checkpoint |
| Each rank saves whatever it has done, as in Chandy and Lamport's snapshot | Not built. It loses least work, but saves the whole window of prefetched blocks, and a restore must negotiate each transfer |
| Agree on a cut ahead of all ranks when one is due | Not built. Receives are posted up to 65,536 ahead, so the cut would be far away |
| **Fixed cuts in the order of admission, with a vote at each** | Chosen. Each rank knows from its own part which blocks cross a cut |

**The first version waited until every task before a cut was done, and that failed.** Tasks run longest path first, so a
snapshot that nothing needs soon is left for as long as there is other work. On 64 ranks the checkpoints came at 42, 108 and 154 s of a run
of under 3 minutes, and together covered 5% of it. Now a rank votes once it has done as *many* tasks as lie before the cut, and the
stragglers run first only when a checkpoint is due. In the same scenario, with two thirds of the tasks, one came every 3 to 4 s.

At first a lost rank's part moved whole to one survivor, and the two parts still send each other messages. Merging them would save a copy,
but a checkpoint would then depend on who ran what. Two things went wrong there:

- Two sends of a block to one rank share a tag. Unless they are posted in order of need, a narrow window deadlocks. The property test
  finds that within 16 cases when the sort is removed.
- A get of the rank's own relayed block pinned it, so its release never came and a recovery hung. Such blocks are now copied.

## Spreading a lost part

One survivor with two parts holds up all the others. Now the tasks are poured over up to 16 of those with the least work.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a sender know where its consumers are? | It loads the lost part, and deals its tasks as every other rank does | A hash of the position, with the first consumer forwarding. Incoming blocks would need sends of their own |
| Which tasks go together? | Each goes to the hand that is furthest behind, unless moving its largest input costs more | Ranges of positions: in a wave, whoever has the present range still runs at half speed |
| What does a checkpoint hold? | An image for each hand, and an index. A block is looked for in the part's images, and then in its maker's | Keeping a part split for good, which would tax a requeued job that has all its ranks |

Seconds, for graphs of 4 parts on ranks of one core, in three alternating runs on a busy host. An even spread would be a factor of 1.33.

| Graph | 4 ranks | 3 ranks, whole | 3 ranks, spread |
|---|---|---|---|
| `halo` | 1.56, 1.49, 1.37 | 2.66, 2.73, 2.81 | 2.21, 2.14, 2.10 |
| `sweep` | 1.59, 1.41, 1.55 | 2.36, 2.27, 2.34 | 1.92, 1.89, 1.95 |
| `cg` | 1.32, 1.45, 1.42 | 2.44, 2.38, 2.46 | 2.56, 2.52, 2.57 |

`cg` loses 5%. The likely cause is that a part has too few tasks between two sums to share out, so spreading only adds hops. `seismic` and `stencil` are bound by
one rank, and took no longer on three ranks either way. No larger job has been timed.

## What it costs

The seismic graph, 300,000 tasks, seed 5, on 8 ranks of 3 cores, on a quiet host of 32 cores. Seconds, in three alternating runs.
All gave one digest.

| Run | Before (98d2668) | After (27c184e) |
|---|---|---|
| Plain | 4.55, 4.54, 4.56 | 4.56, 4.54, 4.48 |
| Under `--restart`, which keeps blocks for cuts and votes, but is too short to save | 4.56, 4.46, 4.55 | 4.51, 4.52, 4.51 |
| Every 0.5 s, in memory (7 checkpoints) | | 4.46, 4.50, 4.44 |
| Every 0.5 s, in a local folder (7 checkpoints) | | 4.58, 4.57, 4.54 |
| 8 parts on 7 ranks | | 4.55, 4.51, 4.50 |

This graph is kind to both. Little crosses its cuts, and its hub bounds it, so two other parts fit on one rank. With 1 GiB crossing on
each of four ranks, and saves back to back, a run of 7.0 s took 8.7 s (one run, on a loaded host) and each rank held 5 GiB.

On 4 ranks of one core, 60,000 seismic tasks took 5.05, 5.16 and 4.92 s with no cuts, 4.95, 5.30 and 4.95 s with cuts but no save, and 4.97, 5.09 and 5.07 s with
eight saves. The thread `lf-checkpoint` had under 0.1% of the samples, so there was nothing to cut.

On 512 real machines, checkpoints that were asked for every 5 s came every 9 to 14 s. The last view did 39% of the tasks in 23.4 s, with two saves, and a whole run
without any took 49 s. That may be 2 s for each save, or only the fixed cost of a start and an end. A run with checkpoints and no fault would tell. A guess at the
delay: copies travel at the lowest priority, and the hubs' links always have tiles waiting.

A million parts in one `get_all` passed the limit of pending operations. A thousand at a time work, but took over a minute, so the limit is now 2^18 (19 s for a save
and a restore on two ranks).

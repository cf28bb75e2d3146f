# What faults cost on separate machines

## The question

[The run on 512](on-512-machines.md) gave the right answer, and left three costs unknown. One host cannot tell them, since
there a hundred ranks share 32 cores and have no real round trip, so the job runs at a fraction of its speed and hides them.

1. What do dead links cost a job at full speed? No link died in that run, so no detour has ever run between machines.
2. What do checkpoints cost when nothing fails? That run took 111 s against 49, and its three recoveries explain only 37.
3. Does work now resume within 2 s of a crash and 12 s of a lost host? It took 10.9 and 13.6 s, and the keeper has changed since.

The slow recovery did not show on 8 machines. 128 of 2 cores are the fewest on which a cost that grows with the ranks
should stand out, at a quarter of the 3 to 4 s that 512 added. Three spares and the keeper have their own.

## The answer

These are single runs of dd4411b, with 10 million tasks and default settings. All five gave the digest `8802ee72224785df`.

| Run | Seconds | Over the clean runs |
|---|---|---|
| Clean, before and after the next two | 49.5, 49.6 | |
| Four hubs each lose their links to two of their own ranks, and 25 s later four other hubs do instead | 52.7 | 1.06 |
| A checkpoint is asked for every 5 s. Six were made | 53.1 | 1.07 |
| That, with the three faults below | 98.5 | 1.99 |

**Dead links cost about 1.6 s for each draw.** The ranks logged detours round 17 links, each once at either end, and no record waited over 1.64 s.
The cuts also hit pairs that the graph does not use.

**A checkpoint costs 0.6 s,** so the default of one a minute costs about 1%.

| Fault | Work resumed after | Of which reading | On 512, before the keeper changed |
|---|---|---|---|
| A hub is killed | 1.1 s | 0.4 s | 10.9 s |
| A rank is stopped for 25 s | 10.1 s | 0.7 s | 12.1 s |
| A hub's machine is cut off for good, counted from when it was last heard | 10.5 s | 0.7 s | 13.6 s |

From the revoked view to the next took 0.3 to 0.4 s beyond the reading. The columns differ in size too, so they do not show how 512 would do now.

**The rest is repeated work.** The three recoveries are 22 of the 45 s that the faults added. My guess had been that the checkpoints were dear.
But one is committed only when the slowest rank has reached it, and the others have run far ahead by then. Checkpoints came 8 to 15 s apart, not 5.
Rank 50 was stopped 0.6 s after a commit, and yet the next 1.1 million tasks took 14.6 s from the restart, against 6 s in a steady run.
That is about 8 s for each fault, which a job of a week will not notice.

The clean time is the same on 128 ranks as on 512 (48.3 to 49.4 s), and 8 took 38.6. So all of the lost efficiency is lost by 128 ranks.
That fits a job that runs at the pace of its slowest machines, and does not fit a cost that grows with the ranks. The machines were other ones, though.

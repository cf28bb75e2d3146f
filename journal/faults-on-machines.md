# What faults cost on separate machines

## The question

[The run on 512](on-512-machines.md) gave the right answer, and left three costs unknown. One host cannot tell them, since
there a hundred ranks share 32 cores and have no real round trip, so the job runs at a fraction of its speed and hides them.

1. What do dead links cost a job at full speed? No link died in that run, so no detour has ever run between machines.
2. What do checkpoints cost when nothing fails? That run took 111 s against 49, and its three recoveries explain only 37.
3. Does work now resume within 2 s of a crash and 12 s of a lost host? It took 10.9 and 13.6 s, and the keeper has changed since.

The slow recovery did not show on 8 machines. 128 of 2 cores are the fewest on which a cost that grows with the ranks
should stand out, at a quarter of the 3 to 4 s that 512 added. Three spares and the keeper have their own.

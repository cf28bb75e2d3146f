# The floor of a graph

A graph's loss was measured from a simulation with ideal links. That charges nothing for a wake-up, so no design that
sleeps can reach it: for `cg` on 8x4 it gives 0.94 s, and the same scheduler over shared memory takes 1.48.

| How to run over shared memory | Verdict |
|---|---|
| A ring for each pair of processes, and a pipe to wake the reader | Not built. Somebody must read while every worker is busy, which is the very problem under test |
| **All ranks in one process.** Whoever posts second copies the block, and pushes into the receiver's queue | Chosen. It is 150 lines, and a message costs exactly one copy and one push |

Two details decide whether it is a floor at all:

- A send's callback must not cost a wake-up of its own. It rides with the rank's next arrival, or goes within 1 ms.
- The first version copied every block on the posting thread. It was fine for the solvers (`halo` 1.07 s, a chain of
  records 0.50), but gave 6.20 s for the long seismic graph, which Landfall ran in 6.25. A floor that is too high
  flatters. Blocks over 256 KiB now go to one copying thread for each rank.

It is a measurement and not a proof. A system can beat it where one copying thread is the bottleneck, and it has noise
of its own. The floor that is printed is the longer of this run and the simulation, since shared memory ignores the
link's rate.

**For the seismic graph it is still no floor.** With the copying thread the long graphs took 5.97 s on 8x4 and 5.65 on 2x16,
where Landfall took 6.06 and 5.57. So my guess about the posting thread was at best a small part of it, and I have not
found the rest. Perhaps one thread that copies whole tiles in order, with no priorities, delays the urgent ones. Perhaps
most of that graph's loss is the scheduler's own. Until that is known, the performance page judges those two rows by the
simulation alone, and their `limit` in bench/results was set so by hand. `landfall bench` still prints the longer time.

# Measuring as the user runs

[The figures of 0.1.0](performance-of-0.1.0.md) showed a record p99 of 0.16 ms under tiles with every
core busy. With workers at default priority it was 3.2 ms. The harness had given progress threads
cores that no real program gives them, in three ways. Figures here are single runs on a shared host.

## Workers in the background class

A progress thread takes the core of a `SCHED_IDLE` worker at once. Real workers run at default
priority, so that is now the default of `replay` and the benchmarks.

**Pinned or not?** StarPU and PaRSEC pin their workers, and oneTBB and OpenMP do not unless told. The
default is unpinned, because the reason to pin was the background class: the kernel takes such a
worker's core for idle and puts a second worker on it. `--pin yes` gives the other case to every
system, and one peer set-up uses it, so a peer may win by pinning while Landfall runs unpinned.

## Tasks that entered the kernel

A task burned CPU until `CLOCK_THREAD_CPUTIME_ID` said that it had done its work. That clock is a
system call which updates the scheduler's accounts, so a waiting progress thread got the core at every
task's edge. It hid the tail: record p99 was 0.9 to 1.0 ms with the clock, and 2.8 to 3.7 without.

| Option | Verdict |
|---|---|
| Spin on the wall clock | A pre-empted task ends on time, so messaging's CPU is free. The busy tasks of `tiles` did this |
| A calibrated number of iterations | Not built. Ranks calibrate differently, and a core's speed depends on its sibling, so tasks could beat the bound |
| Read the wall clock after each short step, and count a step only up to its longest honest time | Chosen |

An idle core's steps took under 1 us for 98.9% of a second, and nearly all of the rest was in gaps of
10 to 100 us. So the limit is 1 us for spinning. Filling and checking go in pieces of 16 KiB with a
limit of 8 us, because one limit for a whole 256 MiB block would have hidden any pre-emption. On one
rank, over three runs, work was 95 to 98% of the workers' time, against 89 to 98% with the CPU clock.

The price: interrupts now count as pre-emption, as they do for a real task, and so does a piece that is
slow for its own reasons, such as a page fault.

## A thread that posted the records

In `tiles`, a separate thread woke for each record. On busy cores its own wait was most of the figure:
a p99 of 4,159 us from the due time, against 1,517 from the call. It also needed the short slice itself,
so it could not have measured a kernel without one. Now a busy worker posts the record at the end of a
task, and it is due then, as in a graph.

## Slower paths without netem

Separate machines showed losses that one host hid, because a path there is slower than a link and has
a real round trip. The test host's kernel has `tbf` and `htb`, but no `netem` or `fq`.

- **Caps** are `htb` classes under the sender's link, chosen by a classic BPF program, which needs no
  privilege. `SO_MAX_PACING_RATE` would have needed a hook in each system under test. The first version had
  4,096 classes a rank, so that connections would not collide, and took 35 s to start eight ranks: each new
  class seems to cost time in proportion to those before it. With 1,024 it takes 1.3 s.
- **Delay** is a thread for each rank, which takes whole 64 KiB frames from an isolated bridge port. Asked
  for 1,000 us, it gave half a round trip of 1,089 against 44 without, and it carried 5.9 Gbit/s on a
  shared core. A switch wholly in user space would have done the caps too, but with the ranks' CPU.
- **Loss** turns segmentation offload off. Otherwise "one packet" is up to 45.
- **No short slice** is a seccomp filter under which `sched_setattr` succeeds and does nothing, as on
  kernels before 6.12. It treats the peers alike, and leaves no switch in the library.

## An earlier Landfall under today's harness

0.1.0's own `landfall bench` has all three faults above, so its figures cannot stand beside today's.

| Option | Verdict |
|---|---|
| Today's tools built against the old library | Breaks whenever they use a new call |
| The old library through its C interface | That has no `backlog`, so 0.1.0 would lose its grouping of records, and look worse than it was |
| The old sources as a module, with today's headers for jobs, callbacks and buffers | Chosen. Nothing is translated on the way, and it works back to the first commit that ran a graph |

## Inputs that nobody tuned to

Every loss that was found late came from a shape or a number of peers that the benchmarks lacked. So the
small graphs that showed them are now patterns, at any size. Six more follow real solvers. Three of those
(`cg`, `tiled-cholesky` and `multifrontal`) were kept back until the library's changes were nearly done.

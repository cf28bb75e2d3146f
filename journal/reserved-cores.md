# Reserving cores for the progress threads

## The problem

Beside workers on every core, a record under tiles waited 2.5 ms at p99, and the solvers lost a fifth of their time to
a control thread that waited for a core. The cure took three steps of the user's: start fewer workers, name cores in
`LANDFALL_PROGRESS_CORES`, and keep the workers off them, for which there was no call.

## How the workers hear of it

A queue exists before its node, so its workers have started by the time that the options are known.

| Design | Verdict |
|---|---|
| Each queue reads the variable itself | Not built. The field in `Options` would then do half of the job |
| One call at the top of `main` that confines the process | Not built. The variable alone would do nothing, and libgomp has counted its cores by then |
| The pool parks as many workers as there are reserved cores | Not built. [An earlier design](borrowing-a-core.md) held workers, and a program with one task for each worker in lockstep then stalls |
| **`join` tells the queue which cores are left, and the program sizes its pool from the same list** | Chosen. A program that starts too many workers still runs, on fewer cores |

StarPU binds and counts its workers as it starts, so it needs a call of its own, before that.

## How many, and where the movers go

The figures are [below](#the-figures). The geometric mean of the four graphs' run times on 16 cores,
against none reserved, is 0.97 with one and 0.95 with two. With one, the movers still wait behind workers, and tiles get
7.3 Gbit/s of 10. Two fill the link. So the graph runner's default is two, although that costs `seismic-2x16` 2.5%,
where one costs it nothing. My guess had been one, from a trial that had no graph like `multifrontal`: it loses 14% to the
first core and only 4% more to the second.

That trial also put the movers on the one reserved core. `seismic-2x16` then took 1.75 s against 1.54, so they stay among the workers.

On 8 cores one reserved core gains `cg` 6% and costs `seismic` 6%. On 4 it gains 7% and costs 21%. Nothing between 8 and 16, or
above 16, was measured.

The library's own default stays at none. It cannot know that a rank has its cores to itself, or that the program will start fewer workers.

## The figures

Each cell is the median of three runs, with the worst in brackets, on a virtual machine with 32 EPYC
cores and links of 10 Gbit/s unless stated. They are of 0b64c7c. Reserved cores come
out of the rank's, so there are that many fewer workers.

```sh
landfall bench graph --case cg-2x16 --reserved-cores 2
landfall bench tiles --case 1x10g-16-busy --reserved-cores 2
```

| Ranks of 16 cores | None | One | Two |
|---|---|---|---|
| `seismic-2x16`, s | 1.56 (1.57) | 1.56 (1.60) | 1.60 (1.61) |
| Its record p99, us | 2,490 (2,720) | 2,060 (3,640) | 1,440 (1,620) |
| `cg-2x16`, s | 2.63 (2.75) | 2.17 (2.38) | 2.07 (2.19) |
| Its record p99, us | 900 (930) | 610 (820) | 630 (690) |
| `multigrid-2x16`, s | 1.77 (1.83) | 1.69 (1.70) | 1.54 (1.55) |
| Its record p99, us | 500 (570) | 280 (280) | 260 (290) |
| `multifrontal-2x16`, s | 0.88 (0.89) | 1.00 (1.00) | 1.04 (1.06) |
| Its record p99, us | 290 (320) | 340 (370) | 310 (310) |
| Record p99 under tiles, us | 2,540 (2,740) | 330 (440) | 200 (840) |
| Those tiles, Gbit/s | 8.0 (7.3) | 7.3 (7.2) | 9.7 (9.7) |
| The same at 25 Gbit/s: p99, us | 3,340 (3,610) | 420 (890) | 150 (170) |
| Those tiles, Gbit/s | 10.9 (10.1) | 11.7 (11.4) | 17.0 (15.5) |

A graph that waits for its messages gains. One that only computes, as `multifrontal` does, loses the
cores' share. On smaller ranks that share is too large:

| Seconds, and record p99 in us | None | One |
|---|---|---|
| `seismic` on 4 ranks of 8 cores | 1.62, 2,330 | 1.72, 1,570 |
| `cg` on 4 ranks of 8 | 2.35, 620 | 2.22, 830 |
| `seismic-8x4` | 2.29, 2,460 | 2.77, 1,620 |
| `cg-8x4` | 2.42, 760 | 2.26, 540 |

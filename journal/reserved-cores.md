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

[The manual](../docs/reserved-cores.md) has the figures. The geometric mean of the four graphs' run times on 16 cores,
against none reserved, is 0.97 with one and 0.95 with two. With one, the movers still wait behind workers, and tiles get
7.3 Gbit/s of 10. Two fill the link. So the graph runner's default is two, although that costs `seismic-2x16` 2.5%,
where one costs it nothing. My guess had been one, from a trial that had no graph like `multifrontal`: it loses 14% to the
first core and only 4% more to the second.

That trial also put the movers on the one reserved core. `seismic-2x16` then took 1.75 s against 1.54, so they stay among the workers.

On 8 cores one reserved core gains `cg` 6% and costs `seismic` 6%. On 4 it gains 7% and costs 21%. Nothing between 8 and 16, or
above 16, was measured.

The library's own default stays at none. It cannot know that a rank has its cores to itself, or that the program will start fewer workers.

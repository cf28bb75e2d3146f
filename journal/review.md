# A model-made review from a newcomer's side

This review is model-made, at commit e1c5389, by a model that wrote none of the code. It read the
public classes, the ready queues, collectives, the C interface, joining, the launcher, the adapters,
the graph files and the runner, and of the protocol its matching, links and bulk transfer. It did not
read liveness, sessions, the window, the planner, the benchmarks or the checkers.
[assumptions.md](assumptions.md) has what was checked against other projects' documentation.

## Faults found by reading

| Fault | Evidence | Now |
|---|---|---|
| A `ThreadPool` of several workers could strand a callback. A worker that found a job just as a wake-up was sent waited for that wake-up with the job in hand, and another worker could take it | A loop of pushes stuck after 273,000 rounds on 2 workers and 397,000 on 4. The old test slept between pushes, and passed | A worker takes a job only when awake |
| A pool that could start only some of its threads hung | A test under a limit on address space | It throws |
| An exported `LANDFALL_HOSTS` outranked the folder of `landfall run` and `replay`, so local ranks could replace those of a running job | They read that hosts file | They do not inherit it |

## As a new user

From a clean clone, `scripts/demo` ran. So did the examples in the README and in the pages on C,
joining and tomography, the first two against an installed library, and smaller forms of those on graphs.

Ten graphs each gave one digest on one rank, on their own ranks, and on three ranks with
`--memory 1`: one task, empty blocks, 256 MiB blocks, a fan-in and a fan-out of 150,000, a hundred
8 MiB inputs, ids up to 2^64 − 1, ranks without tasks, and chains of 20,000 and 500,000.

A graph file was saved in 43 ways and two hosts files in 67, and some 50 bad command lines were tried.

| Input | Was | Now |
|---|---|---|
| A hosts table with a `Total` row | A host of that name | Refused |
| `--ranks 010`, `--seed 08` | 8, and an error | 10 and 8 |
| `--seed -1`, or over 64 bits | Taken | Refused |
| An empty `LANDFALL_RANK` | The graph ran on one rank | Unset, as documented |
| An empty graph file, a missing `TMPDIR` | Obscure errors | The cause is named |
| Slots written as `2e+00` | Refused, with the line | The same: nobody saves a count so |

## Design

Includes point one way, among the folders of `src/`, of `tools/replay/` and of the tools. A search for
names that are declared in a header and never used found none.

Waiting for a callback stood in six places, the tomography example among them, so it became
`block_on`. These repeats were left:

| Repeat | Why |
|---|---|
| The graph reader and the hosts reader each split a table and take UTF-16 | One is in the library and handles a few ASCII lines. The other is a tool that may not reach into the library, and reads gigabytes without copying |
| Reading or setting a thread's cores, in `os`, the launcher, the runner and the benchmarks | A few lines each. Sharing them would open more of `src/` to the tools |

## Warnings in the manual that stay

| Warning | Why it is no fault of a default |
|---|---|
| A flow graph's transfer nodes buffer no output | oneTBB's nodes accept every message unless they are made to reject |
| Ranks started by hand need `LANDFALL_JOB_ID` to keep two jobs apart | Without an id, nothing tells such a rank from a replacement |
| Over 10 slots on a host need a higher `MaxStartups` | A rank that does not start fails the job at once, and loses nothing. Not tried |

# The gate

## The problem

The fixes between 78584e8 and 0238eb5 made the main job 7 to 9% slower and halved the record rate, and
nobody saw it until they were all in. An earlier rewrite was measured once, at its end, and was lost.
So one command had to compare two versions on everything, quickly enough to run at each merge.
[docs/gate.md](../docs/gate.md) says how to use it.

## How to run an old version

| Option | Verdict |
|---|---|
| Load it as a module under today's scenarios, as `bench/build-earlier` does | It forces today's headers on the old sources, needs the peers installed, and cannot see a change to the graph runner. Today's launcher would also have to start an old library |
| Copy today's `bench` folder over the old tree | It uses the launcher's and the runner's private headers, which change |
| **Each version's own `landfall bench`, and new rows as programs on the public interface** | Chosen. The programs are built against each version and started by its own launcher |

## Telling a loss from noise

With three runs each and no real change, the new runs are all worse than the old ones once in 20. Over 33
figures that would fail most gates. So the medians must also differ by a share that is set for each
figure, and a row that seems lost gets two more runs.

## The floors

The shared-memory floor comes from [the unshipped work](unshipped/the-floor.md), which found it too high for the seismic
graph. That graph is bound by its hub's cores, so its floor is the hub's work plus plain TCP for its bytes.
LSQR comes from the same work, without its MPI and oneTBB versions.

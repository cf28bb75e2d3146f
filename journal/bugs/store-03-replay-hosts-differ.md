# `replay` hung on hosts with different numbers of cores

**Found.** By a model-made test of the store and `replay`.

**Cause.** Each rank chose which blocks are relayed, from a bound that depends on its own cores.

**Fix.** Hosts that plan their own parts assume 32 cores for that choice. Before a run starts, the
ranks also check that both ends of every block agree, which covers parts that are already stored.

**Test.** `Replay.HostsOfDifferentSizesRelayTheSameBlocksOrRefuseToStart`.

**Cost.** With `--link`, a graph file and fewer than 32 cores a rank, more blocks may be relayed.
The start has one more reduction.

# A drain succeeded over a `SendNode`'s failed send

**Found.** By a model-made test of [solvers](../finds/solvers.md).

**Cause.** The drain completed before the callback had found that no successor takes the failure.

**Fix.** Each send holds drains until its callback has made the put. A plain `put_into` knows no channel, so there the
failure goes to the next drain or to `close`.

**Test.** `solvers/drain_misses_graphs_send`.

**Cost.** One hold for each send of a `SendNode`. It was not timed.

# A pair's barrier waited for room at a rank outside it

**Found.** By a model-made test of [teams](../finds/teams.md).

**Cause.** Sends that lack room hold a barrier, and the receiver raised its budget only while it waited in StarPU.

**Fix.** A sender that is stuck in a barrier demands room from receivers that are not members. A barrier with members outside the
job did not wait for such sends at all, and now does.

**Test.** `teams/pairs_barrier_waits_for_outsider`.

**Cost.** An outsider that is merely slow may use more than its budget, up to its share of a quarter of the host's memory.

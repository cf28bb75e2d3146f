# Three outages of the network retired five ranks of six

**Found** by a model-made test of the keeper ([find 4](../finds/keeper.md)).

**Cause.** Each broken session was blamed on one of its ends, whatever had happened to the others.

**Fix.** A view's breaks count for nothing if over half of the hosts would be to blame.

**Test.** `Suspicions.FallOnNobodyWhenAllAreHitAlike`, `keeper/three_outages_retire_the_job`.

**Cost.** If most hosts drop large packets, none is retired. Two hosts still cannot tell an outage
from a bad host.

# A drain gave 0 with a rank still on that machine

**Found.** By a model-made test of a new user's campaign. A model-made review expected the same of
the launcher's host.

**Showed.** With `node2` and `node2.cluster` both in the job, a drain of one moved its rank to the
other. A drain of the launcher's host under another name gave 0, and `node1.b` could not be drained
from `node1.a`.

**Cause.** Hosts were compared by name.

**Fix.** Each agent says which machine it is on, and a host without an agent is known by its
addresses. A drain takes in all names of its machines, also one that a new agent reveals meanwhile.
`landfall add` refuses a second name. A hosts file may still have two, as for two network cards.

**Test.** `pool/machine_has_two_names`.

**Cost.** A drain of a host without an agent waits up to 3 s for the name server. If that host's
name leads to another card than the job's name for the machine, it is not recognized.

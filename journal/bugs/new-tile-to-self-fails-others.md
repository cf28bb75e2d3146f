# One failed tile to self failed every operation with self, and the next message slipped

**Found by** a model-made test of the core, with the process out of descriptors for 7 s.

**How it showed.** A pending record to self failed with `peer_lost`. The first receive on its tag then
succeeded with the next record.

**Cause.** A stall of a rank's connection to itself failed all its operations, as for a lost peer. But that
session never ends, so the failure did not stick.

**Fix.** Only the tiles that are being pulled fail, each with its send, as for a bad buffer. The special case
of failing a live session's operations is gone.

**Test.** `Exhaustion.ByTheApplicationFailsATileToSelfAndNothingElse` fails without the fix.

**Cost.** None.

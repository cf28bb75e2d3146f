# A cancelled receive's message slipped into a later receive

**Found.** By model-made tests of messages and by the checked random history, with two receives on
one tag whose sources overlapped and differed.

**Cause.** A cancel cut only its own queue, and each distinct set of sources has one.

**Fix.** A cancel takes every later receive on the tag that shares a source with one that it has
taken. That has to be transitive: cancelling a receive from {1, 2} leaves rank 2's message to the
next receive from rank 2 as well. The simulator's checker now requires this across sets, and accepts
exactly these as cancelled.

**Test.** `CancelAmongPeers.TakesEachLaterReceiveThatCouldGetAnothersMessage` failed on the released
library.

**Cost.** While any receive with several sources is pending, a cancel looks up each source of the
receives that it takes, and passes over the other sets on its tag. Not timed.

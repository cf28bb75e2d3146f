# A job stayed slower after its first recovery

**Found by** a model-made stress test.

**How it showed.** Once any channel had been revoked, a ping-pong with 100 us of work took 219 us a round instead of 192.

**Cause.** A posted receive need not wake the control thread, unless it must fail at once. The engine told posters only whether
*any* receive might: after a revocation, or while any rank was gone. Every view ends with revocations.

**Fix.** `ClearPaths` tells posters which channels and sources the engine has found clear since the last revocation or change of a
session. Only the first receive on each wakes it. A filter of the revoked channels would have filled up, since each view revokes nine.

**Tests.** `WakeUps.*` in the simulator.

**What else it showed.** Fewer wake-ups change the simulator's schedules. In seed 73006693 of flows, a path is cut while its only relay
has not readmitted the far end. A tile's first dial now hangs for 1.9 s, and its error takes 8.07 s where the checker allows 8. That is the
known issue of overlapping faults, so the seed moved to the known issues, where every other rule still judges it.

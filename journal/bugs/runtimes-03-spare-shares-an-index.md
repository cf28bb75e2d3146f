# A spare thread ran beside a oneTBB callback that waited for slow output

**Found.** By a model-made test of the adapters' first fixes, before any release had them.

**Cause.** Only the sleep of threads inside callbacks counted as work.

**Fix.** So does any wait for a disk, and a sleep on a timer outside the main thread. A wait for a socket or a
device does not.

**Test.** `tests/faults/runtimes/onetbb_spare_shares_an_index.sh`.

**Cost.** Not measured.

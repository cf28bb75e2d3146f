# A crash on a spare host discarded its free slots

**Found.** By a model-made test of the operator's tools.

**Cause.** A host's slots went whenever a rank left it.

**Fix.** They go only if the host is lost.

**Test.** `RunOnHosts.ACrashOnASpareHostLeavesItsOtherSlots`.

**Cost.** None.

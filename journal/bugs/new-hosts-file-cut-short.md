# A large hosts file hung a remote rank's start

**Found by.** A model-made test of the launcher, on real processes.

**How it showed.** With a hosts file of 250 KB and two crashes close together, one restart never ran its program.

**Cause.** The file went to ssh in one blocking `send`, which a signal cut short. That call also held up the launcher
until ssh had connected.

**Fix.** Each rank's input is queued, and written as room appears.

**Test.** `RunOnHosts.ALargeHostsFileArrivesWholeAndHoldsUpNoOtherRank`. It fails without the fix.

**Cost.** None.

# Once every rank had moved to another port, none could be replaced

**Found by.** A model-made test of the launcher, on real processes.

**How it showed.** Each rank's ssh connection dropped once. After a later crash, the restart waited out `join_timeout`
beside three running ranks, and `status` found nobody.

**Cause.** A replacement whose predecessor still held the port took a random one, which no hosts file leads to.

**Fix.** Each rank has a spare port that follows from its listed one. `status` and replacements try it too.

**Test.** `Finding.ASurvivorWhosePredecessorHeldItsPort`. It fails without the fix.

**Other options.** Taking the listed port back once it is free needs a node that keeps trying to bind, and does not
help while a stopped process holds it.

**Cost.** A second call to each absent rank, from a replacement. If both ports are held, the port is still random.

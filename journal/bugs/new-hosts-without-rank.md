# With a hosts file and no rank, a process ran alone

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** Rank 0 was left to its default, became a job of one, and exited with 0 and a wrong sum.

**Cause.** The hosts file's slots were counted only if a rank was set.

**Fix.** They give the size either way, as the documents say.

**Test.** `Options.HostsWithoutARankAreNotAJobOfOne`. It was seen to fail on the released code.

**Cost.** A lone program must not have `LANDFALL_HOSTS` set, or must have `LANDFALL_SIZE=1`.

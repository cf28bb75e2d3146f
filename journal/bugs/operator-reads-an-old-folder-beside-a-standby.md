# The operator's word is refused beside a second keeper and an old folder

**Open. Found** by seed 10000063 of `simulate-plane`. A second `landfall keeper` had read the log up to commit 62. The first died with
two of four ranks, the folder was put back as it was at commit 24, and a third rank died. `landfall retire --dead` then failed with
"the job's log takes no more entries", and with `--last-commit 62` it named 24. The last rank got `no_keeper`. Nothing was written.

**Cause,** as far as the trace shows. The command reads the folder, which a keeper that is not sure does not mend. So it offers
its entry for an index that the keeper has filled long ago.

**Test.** None.

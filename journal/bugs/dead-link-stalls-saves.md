# One dead link stalls all saves of a job that prints

**Found** by a model-made test of the fix for [a lost host's lines](lost-host-takes-saved-lines.md).

**How it shows.** The link between one host and the supervisor's was dead for 25 s, and no save was made for 26 s. A stopped agent does the same.

**Cause.** A save waits for its lines, or for the echo of a debt. Both need the agent and its link, which has no detours.

**Open,** except for [a program that prints nothing](own-warning-stalls-saves.md).

**Tried.** In [a patch](../patches/debt-through-the-keeper.patch), the rank tells the keeper of the debt itself after 2 s, over its own detours. The
longest save then took 2.1 s. A debt inside the save's commit would come too late, since a checkpoint in the folder counts without its commit.

**Why it does not ship.** A host is given up after 34 s of such a fault. With the patch, the lines that it printed meanwhile are then lost, and the job
gives 1. With the stall, the job gives 0 and has every line. A fault may cost time, but not results. Only a detour for the agent's link would give both.

**Test.** The expected failure `output/dead_link_stalls_saves`.

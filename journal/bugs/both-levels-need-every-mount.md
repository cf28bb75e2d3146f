# A new job with both levels did not start if one host lacked the mount

**Found by** a model-made test of the fixes for last copies and fresh starts. [An earlier fix](signs-of-a-save-gave-fresh.md) had caused it.

**How it showed.** `restore` gave `try_again` for good, though the manual said that saves would stay in memory.

**Cause.** A fresh start demanded that every member see the leader's start file, as proof that the folder is no bare mount point.

**Fix.** One other host that sees it proves as much. With both levels that now suffices.

**Test.** `checkpoints/both_levels_need_every_mount_at_the_start`. `checkpoints/one_host_vouches_for_a_bare_mount` guards the limit.

**Cost.** If only one host has the mount, that looks the same as if none had, so it is refused. So is a job whose leader lacks the mount,
since only the leader looks for signs of a save. The changelog has the upgrade step.

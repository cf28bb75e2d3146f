# Dropped commits that a rank brought back shifted the log's indices

**Found** by a model-made review of the compaction, before it was merged, and then in the simulator
of whole jobs.

**Cause.** A keeper stored a rank's stand-in for a run of commits at one index. Files that the folder
still had, or that an old keeper put back, then followed at the wrong places. The keeper took their
old commits for new ones, and the ranks refused its log for good.

**Fix.** Each commit gets its own index again.

**Test.** `ALongLog` in `tests/sim/jobs/long_logs_test.cpp`. Two of its three failed before the fix. No
random schedule makes enough commits for any to be dropped.

# A short cut of the launcher's host lost a checkpoint in memory

**Found** by a model-made test of the operator's work.

**Cause.** The launcher's keeper went on with any ranks that it heard. Cut off with one, it retired all others
after 9 s.

**Fix.** If it hears only its own host, which has at most half of the ranks, and two other hosts or more are
silent, it retires nobody for 30 s. The launcher retires the ranks of lost hosts by then.

**Test.** `cut_of_launchers_host_loses_checkpoint.sh`, `Keepers.OfALauncherWaitOut*`.

**Cost.** A job that really loses all other hosts at once goes on after 30 s, and not 9.

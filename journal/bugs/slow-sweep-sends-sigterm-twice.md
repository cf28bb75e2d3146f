# A slow sweep of signals gives each rank SIGTERM twice

**Found** by a model-made check of a changed test. `launcher/rank_gets_one_sigterm_twice` had failed on crowded cores, and was made quicker.

**Cause.** The launcher waits 0.25 s to see whether a signal is for all processes, and then passes it on. A sweep that reaches the ranks later gives them a second.

**Not fixed.** No wait is long enough for every sweep, and each delays an ordinary SIGTERM by as much.

**Test.** `launcher/slow_sweep_sends_sigterm_twice`, which is expected to fail.

# A replacement behind a damaging link joined late

**Found** by a model-made test of paths.

**Cause.** A call that connects and is silent asks one relay, which could be on the host of either end.

**Fix.** One on a third host is preferred. With the keeper behind that link, joins took 6 to 16 s, and 8 to 18 s in c8457b1c. They now take 6.2 to 6.4 s.

**Test.** `paths/replacement_joins_late_behind_a_damaging_link`. The choice was random, so the old code failed it in one run of two.

**Cost.** None.

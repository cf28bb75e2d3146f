# `status` saw nothing when ranks waited in `next_view`

**Found.** By a model-made test of the operator's tools.

**Cause.** A rank's report had only its sends and receives.

**Fix.** It says whether a `next_view` is pending. Such a rank waits for all that have none.

**Test.** tests/faults/launcher/status_misses_next_view.sh.

**Cost.** None. The metrics still do not count that wait, so `LandfallJobStuck` misses it.

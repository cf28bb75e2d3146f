# A final commit waited for ever behind held-back errors

**Found** by a model-made test of the launcher's fixes. `--remote-start` buffered the standard error, and each rank printed a
line a second.

**Cause.** The fix of gates-01 allowed only for a held standard output.

**Fix.** The rule holds for either stream. With the errors in a file, a kill after the commit also failed the job, for want of
their echo. So a host from which no pulse has come owes only one.

**Test.** echoes/ticking_rank_holds_final_commit.sh and logged_errors_fail_excused_kill.sh.

**Cost.** None.

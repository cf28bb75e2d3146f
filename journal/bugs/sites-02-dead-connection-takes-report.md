# A dead connection took the report, with status 0

**Found.** By a model-made test of the operator's work. The ssh connection to rank 0's host went dead shortly
before the end.

**Cause.** The ranks reach the keeper by other connections, so the final commit was made. A host that is lost
after it is excused.

**Fix.** The launcher's keeper holds a final commit until each host has echoed a line on its rank's two
streams. A dead connection so fails its rank before the commit, and the job recovers or keeps its checkpoints.
Output that nobody reads is waited for only 1 s, and a host that is then lost before its echo is not excused.

**Test.** sites/dead_connection_takes_report.sh, and rows of JobStatus.IsZeroOnlyIfEveryFailureWasMadeUpFor.

**Wrong guesses.** Two rules were weighed and not built. A receipt in `replay` alone leaves every other
program open. To excuse only a host that is heard after the commit fails a job whose host dies just then, and
the checkpoints would be gone.

**Cost.** Under `--hosts`, a final commit waits for the launcher's next look, at most 0.1 s, and a round trip.
Not timed.

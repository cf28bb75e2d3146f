# An old keeper puts an unsettled entry back into the job folder (open)

**Found** by a model-made test, in one of some thousand simulated schedules of rival keepers
(`journal/patches/rival-keepers.patch`).

**Cause.** A keeper's last entry may be one that no rank has. If the folder loses it, a successor
enters something else at that index. If the folder then lacks the successor's entry too, the first
keeper writes its own there when it wakes. Every later keeper reads that, and the ranks refuse its
log. A keeper without a folder starts afresh in that case, but one with a folder reads the same
files again. No commit is lost, and no view is wrong.

**Not fixed.** Putting entries back only while a majority follows would leave a folder unmended
between two stages, and in a job whose ranks do not report. The cure is for an obsolete keeper to
set the folder's entries aside, which must be safe beside a sitting keeper on the same folder.

**Test.** `keeper/old_keeper_puts_back_its_own_entry.sh`, an expected failure.

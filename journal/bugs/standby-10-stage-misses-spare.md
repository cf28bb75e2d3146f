# With a hosts file, no spare started its rank in the next stage

**Found** by a model-made test of standby keepers.

**Cause.** Spares agreed on who starts it only in a job folder.

**Fix.** Without one, the spares of the host that last had the rank agree by marks on that host.

**Test.** `hosts_file_stage_misses_spare.sh`.

**Cost.** An empty file in TMPDIR for each such rank and stage.

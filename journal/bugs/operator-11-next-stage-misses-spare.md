# The next stage lacked a rank that a spare had taken

**Found** by a model-made test of the operator's tools.

**Cause.** A spare took only ranks of a stage that had begun.

**Fix.** It leaves a mark in the job folder. In each later stage one spare claims that rank, by a
file, and joins as a founder. With a list of hosts, founders must be at their listed addresses, so
that case is still open.

**Test.** `operator/next_stage_misses_spare_process`.

**Cost.** Two small files for each such rank.

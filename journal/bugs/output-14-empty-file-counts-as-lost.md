# An empty file counted as lost output

**Found.** By a model-made test of the agents. A host that was no deputy took over, and a job that
had succeeded gave 1.

**Cause.** Nobody fetches an empty file, but the comparison wanted each to exist.

**Fix.** A missing file has the size 0.

**Test.** output/empty_file_is_no_loss.sh.

**Cost.** None.

# The launcher deleted the saved copy of a report

**Found.** By a model-made test of the operator's work. The checkpoint folder was inside the job folder.

**Cause.** The guardian spared only `checkpoint-*`, and nothing said where the copy was.

**Fix.** It spares `replay-report` too, and the rank names the file.

**Test.** sites/launcher_deletes_saved_report.sh.

**Cost.** None.

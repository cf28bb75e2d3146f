# `landfall drain` on an ended job's folder drained another job

**Found.** By a model-made test of agents.

**Showed.** Two jobs in turn had one secret file and one `--keeper-port`. A drain through the first
one's folder gave 0, and the second lost a rank. `landfall add` took the same path.

**Cause.** The agents' key does not depend on the launch, and a request did not name it.

**Fix.** A request names the job of its folder, and a supervisor refuses any other.

**Test.** `pool/old_folder_leaves_a_new_job_alone`.

**Cost.** None.

# A hung job folder hung the launcher

**Found.** By a model-made review.

**Cause.** The loop that handles signals and exits read the log itself.

**Fix.** Another thread does, while the loop sees to signals and deadlines. After 3 s the log is
given up if the job is ending, or has failed and cannot recover. The waits for the keeper and the
clean-up have limits too.

**Test.** tests/faults/public/hung_folder_hangs_launcher.sh.

**Cost.** A local launcher starts ten short threads a second.

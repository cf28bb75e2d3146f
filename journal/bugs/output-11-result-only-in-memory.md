# A stage's result was only in the supervisor's memory

**Found.** By a model-made test of scripts. The folder's server hung over the first stage's end, and
the supervisor's host was then lost. `attach` gave 0 without that result.

**Cause.** A final commit waited for less than a rank's exit did.

**Fix.** Both wait for the sync and the copies. Any loss of confirmed output now fails the job.

**Test.** output/finish_waits_for_the_result.sh.

**Cost.** None.

# `status` showed another job's rank

**Found** by a model-made test of what earlier releases had left open.

**Cause.** An observer's call needed only the secret, and did not say which job it meant.

**Fix.** It carries a hash of the id or the folder's token, if the observer has one. Another job
hangs up. That also covers `top`, `trace` and the launcher's surveys.

**Test.** `status_shows_heir_of_port.sh`.

**Wrong guesses.** Signing with the id. `run --hosts` adds an ending to the user's id, so that user's
own `status` would have been refused.

**Cost.** An observer with another job's `LANDFALL_JOB_ID` now gets no answer.

# Crashes elsewhere stalled the keeper's host

**Found** by a model-made test of the keeper's new rules.

**Cause.** Ranks had no lifeline before their first view. And a host with most of the ranks was
spared, so its ranks could not inherit from a keeper that they had seen end.

**Fix.** Ranks pledge in `join`. A host with most of the ranks is not spared.

**Test.** `crashes_stall_keepers_host.sh`, `unseen_crashes_stall_the_majority.sh`.

**Wrong guesses.** With reports from `join` on, a rank could hear of an abort from the keeper first,
and exited without telling its neighbours. It now tells them.

**Cost.** Beside `landfall keeper`, a job without views has a thread, three sockets and a call a
second for each rank. If the keeper's host has most ranks and is lost, the rest need `retire
--dead`.

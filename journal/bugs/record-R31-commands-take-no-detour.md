# Commands and spares had no detour to the keeper

**Found** by a model-made review of the project's record.

**Cause.** They have no roster until they have read the log.

**Fix.** `ListedRelays` finds ranks in the hosts file or the job folder.

**Test.** `keeper/abort_takes_no_detour` and `spare_and_retire_take_no_detour`.

**Wrong guesses.** At first the job ended but `landfall abort` failed, since its relays had exited before it
could read its entry back. It now succeeds if every rank's port refuses calls.

**Cost.** A waiting spare looks up a few ranks every 2 s.

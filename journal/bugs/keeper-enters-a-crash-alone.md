# A replaced keeper enters a crash, and its own rank is retired for that

**Found by** a model-made test of whole jobs under random faults.

**How it showed.** With two keepers, the host of the one in charge was cut off for 4.3 s, and a rank elsewhere crashed and was restarted. The
healthy rank beside the old keeper was then retired, and `restore` gave `bad_checkpoint` if the two had shared parts. After a few such rounds,
a takeover hung the job for 99 s.

**Cause.** The old keeper entered the crash with no majority, since it was certain of it. Its rank took that entry, never dropped a change, and
so could not follow the new keeper. The hang had a second cause. A keeper that started afresh kept its identity, so a replacement did not
notice that the log which it had read was gone.

**Fix.** A keeper enters no crash or close without a majority. [A rank acts only on backed changes](../the-last-copies.md#acting-only-on-backed-changes),
and drops the others for a keeper that is sure, which raises its term for such a rank. A keeper that starts afresh has a new identity. A holder
whose log is refused for 15 s is retired like any that is not heard.

**Tests.** `keeper/crash_in_a_keepers_hiccup_forks_the_log`, `keeper/keeper_with_its_own_entry_comes_back`, `Keepers.EnterNoCrashOrCloseWithoutAMajority`,
`Keepers.WinOverARankThatAloneHasAnUnbackedChange` and the two after it, and `Model.keepers`.

**Cost.** Under `landfall keeper`, ranks act on a change one exchange with the keeper later. A launcher's changes are backed at once.

# A second job evicted the first after an exit code of 255

**Found by.** A model-made test of the launcher, on real processes.

**How it showed.** A job was started twice with one id under `run --hosts --restart`. The second's program returned -1
when `join` refused, and its restarts evicted the first one's ranks.

**Cause.** ssh gives 255 for a failed connection too, after which a restart may evict its predecessor.

**Fix.** Under the user's id, a restart evicts only once one of this launcher's ranks has been through `join`.

**Test.** `RunOnHosts.ARestartEvictsUnderTheUsersIdOnceItHasJoinedAndItsConnectionHasFailed`. It fails without the fix.

**Cost.** None.

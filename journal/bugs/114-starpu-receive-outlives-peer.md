# A StarPU receive submitted before a crash took the next life's block

**Found.** By a model-made test of the adapters. The handle was in use while the peer died,
restarted and was readmitted.

**Cause.** Until its handle was ready, the transfer was known only to `drain`, and belonged to no
session.

**Fix.** In the library: `defer_post` ties the later post to the sessions of that moment
([entry](105-drain-and-deferred-posts.md)). Every scheduler that defers its posts gains from it.

**Test.** `adapter.starpu.restart` kills and restarts a real process, and failed on the released
library.

**Wrong guesses.** The adapter could have posted a second, empty receive at once, to hear of the
loss. That leaves a window between cancelling it and the real post, and shows in `status` and the
metrics.

**Cost.** None in the adapter.

# `released` said `cancelled` for a block that was withdrawn as usual

**Found** by a model-made test of the clients. A pin of the rank's own block outlived its store, while 200 other channels got stores.

**Cause.** An idle store's service is retired by a cancel of its subscription, and `released` passed on the cause of that end.

**Fix.** That cause is no failure of the program's, and is not passed on.

**Test.** `store/late_release_is_cancelled` failed before.

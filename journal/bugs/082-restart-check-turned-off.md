# Destroying an old `Collectives` turned off its successor's check for restarts

**Found by** a model-made test of the collectives.

**How it showed.** After a restart and a readmission, a barrier stayed pending with both ranks alive.

**Cause.** The destructor cleared the channel's `revoke_on_restart`, whoever had set it last.

**Fix.** The node keeps the watchers of each channel, and watches the union of their members.

**Test.** `CollectivesMadeAgain.StillNoticeARestartOnceTheOldOnesAreDestroyed` fails without the fix.

**Cost.** None.

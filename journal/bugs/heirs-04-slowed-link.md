# A link that slowed down ended a handover

**Found** by a model-made attempt to break [the rule for leaving](../one-rule-for-leaving.md).

**Cause.** Only a whole piece counted as progress.

**Fix.** A transfer that has begun lasts as long as its session. That alone still failed 2 of 5
runs, since pieces of 2 MiB filled the queue and the heartbeats came too late. So on a short path a
piece has at most 128 KiB.

**Test.** `slowed_link_ends_a_handover.sh`.

**Cost.** More round trips.

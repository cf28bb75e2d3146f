# Second copies took the room of last ones

**Found** by a model-made attempt to break [the rule for leaving](../one-rule-for-leaving.md).

**Cause.** Room was taken piece by piece, and two partners filled different heirs with the same low
parts.

**Fix.** A list of images reserves their room, last copies go first, and partners choose the same
heirs.

**Test.** `spare_copies_crowd_out_last_ones.sh`.

**Cost.** Room that a crashed leaver has reserved stays taken until the next `restore`.

# A checkpoint whose seal could not be read was deleted

**Found** by a model-made test of a site's operations.

**Cause.** An error in reading an older entry's seal was taken for damage, and so the entry as outdated.

**Fix.** It is kept, and `restore` fails with that error unless this run wrote the newest checkpoint.

**Test.** `unreadable_rival_is_deleted.sh`, `AnOlderCheckpointWhoseSealCannotBeReadIsNamedAndKept`.

**Cost.** Such an entry keeps a new job out until it is mended or removed.

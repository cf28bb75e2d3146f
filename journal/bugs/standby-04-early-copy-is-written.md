# Commands wrote to an early copy of the folder while the keeper was down

**Found** by a model-made test of standby keepers.

**Cause.** A log with no view was taken for that of a job without views.

**Fix.** If the folder names a `landfall keeper`, only that keeper changes a holder.

**Test.** `early_copy_splits_behind_firewall.sh`, `retire_forks_early_copy.sh`, and the model's
`NO_GATE`.

**Cost.** A job without views that has such a keeper needs it for restarts. A copy from before the
start of a late keeper still shows nothing of it, which has [a fix of its own](standby-13-late-keepers-early-copy.md).

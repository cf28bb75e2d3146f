# Output was never synced

**Found.** By a model-made review, and then by a model-made test of the operator's tools on real
NFS. With a full disk, `landfall run >FILE` and `generate` gave 0 and an empty file. A detached job
gave 0 with a gap.

**Cause.** An NFS client reports a full disk only at a sync or a close. The launcher and the
deputies looked only at `write`.

**Fix.** Every verdict on output follows a sync, and a failed one is remembered. A deputy answers
with a size only after its sync.

**Test.** output/lost_result_keeps_the_checkpoint.sh, and the two output/full_nfs_*.sh.

**Cost.** A lasting job syncs each batch of lines, and each command syncs its output once.

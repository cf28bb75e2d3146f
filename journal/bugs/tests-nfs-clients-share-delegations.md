# The NFS test's clients are one client to the server

**Found by** `checkpoints/moved_folder_is_resumed`, a model-made test, on crowded cores. On NFS 4.2 a job restored a part that had just been moved away.

**Cause.** The harness was wrong. Its four mounts have caches of their own, but one NFSv4 identity, so a rename through one recalled no delegation of
another. It showed only in slow runs, since the server granted no delegations at first, most likely for the lock daemon's grace. With plain `cat` and `mv`
in the guest, and no Landfall: at first no delegation and no stale file; after 95 s a delegation, and `cat` read the moved file; with leases off, neither.

**Fix.** The guest's server grants no delegations. A real client's would be recalled by that rename. The script is unchanged.

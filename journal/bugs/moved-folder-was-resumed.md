# On NFS, a job resumed from a folder that had been moved away

**Showed.** A model-made review ran real NFS in QEMU. After `mv run kept` on another client, the
next job restored from `kept`, and its `finish` emptied it.

**Cause.** A client believes a name for up to a minute, and nothing refreshed the folders above the
checkpoint's.

**Fix.** Each folder of the path is refreshed before every look.

**Test.** `nfs/moved_folder_is_resumed.sh` and `nfs/change_in_one_tick_is_missed.sh`.

**Tried.** Refreshing attributes alone left the bug on NFSv3 with coarse times. See [What a run may
save over](../what-a-run-may-save-over.md).

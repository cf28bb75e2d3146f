# A mount behind a link, or a packed checkpoint, gave `fresh`

**Found by** a model-made test of the fixes for last copies and fresh starts.

**How it showed.** `/etc/fstab` named a mount by a path with a link. It was missing, and the job began anew. So did a job whose folder had
an archive of a checkpoint, or a link to the right folder.

**Cause.** The folder's real path was compared with the mount point as written. Files and links in the folder were passed over.

**Fix.** Mount points are resolved too, but for those that the kernel lists under that very name, since a look at another mount could hang.
A file named as a checkpoint with a suffix is a sign of a save, and the user's own links are followed for the look one level down.

**Tests.** `checkpoints/linked_mount_point_restores_fresh` and `checkpoints/packed_or_linked_checkpoint_restores_fresh`.

# A job on one host started afresh on a bare mount point

**Found** by a model-made test of saved data. [The first fix](signs-of-a-save-gave-fresh.md) called this beyond reach, since a first run sees
the same files. That overlooked that the earlier run can leave a sign elsewhere.

**Cause.** Only `/etc/fstab` and a second host could show that a mount was missing.

**Fix.** If the folder is a mount point or lies directly in one, the leader's first save makes an empty file in `~/.local/state/landfall`. Its
name is a hash of the host and the path. While it exists and the mount does not, `restore` gives `try_again` and names both. `finish` removes it.

**What remains.** A host that has never led a save there, or has a new home folder as in a container, has no sign to go by.

**Test.** `checkpoints/bare_mount_point_of_one_host_restores_fresh`.

**Cost.** A job that is given up leaves that file. If its mount is then taken away for good, the user must remove it once.

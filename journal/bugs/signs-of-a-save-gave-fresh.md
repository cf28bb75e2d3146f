# `restore` gave `fresh` beside signs of an earlier save

**Found** by model-made tests of saved data, of leads and of a new user's campaign. The missing mount was a limit in the manual.

**How it showed.** A job started from step 0, with one line in its log, which `--detach` did not show:

- All hosts lacked the mount. It then made two levels of folders on the bare mount point.
- A backup had caught only an old checkpoint that a save was deleting.
- A backup had been unpacked one level too deep, or the checkpoint's own folder was given.

**Cause.** "No entry with a number" was taken for "never saved". What a save deletes and what `finish` deletes had the same names.

**Fix.** Any sign forbids `fresh`. What a save deletes has a name of its own, which `finish` takes away first. The leader looks at the
folder itself, one level down, and at `/etc/fstab`. The folder above is never made. All members must see the start file before the
work begins, which exposes a bare mount point to any job of two hosts or more. `--detach` reads the first commit, and tells of a fresh
start.

**What no fix can reach.** One host, with the folder directly in a bare mount point that `/etc/fstab` lacks, or a backup that caught no
file. The library then sees an empty folder, and a first run sees the same files and makes the same calls. Any rule that refuses one
refuses the other. Only a word from the user could tell them apart, such as an option "this run must resume", and an option is no fix.
Refusing every empty parent was not taken, since `mkdir run; cd run` is how many first runs begin.

`--detach` cannot know whether a program will ever restore, so it waits 1 s after the join. A slower job's line is only in its output.

**Cost.** A first run lists each subfolder of its folder. `--detach` returns 1 s later for a job that commits nothing so soon. A folder
whose parent is missing is refused.

**Test.** `checkpoints/misplaced_folder_restores_fresh`, `checkpoints/backup_of_a_withdrawn_checkpoint_restores_fresh` and
`checkpoints/detach_hides_a_fresh_start` fail on 0.6. `Released.EachFolderOpensWhole` has what 0.6 left when killed in both deletions.

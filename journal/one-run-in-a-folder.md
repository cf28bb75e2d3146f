# One run saves in a folder

The log fences the processes of one run, and nothing fenced two runs. The rule had to hold with any
process paused between any two file operations. It also had to leave a run that only restores
without a single write, need no step by hand after a kill, and be atomic on NFS and Lustre.
[The design](../docs/internals/checkpoints.md#in-a-folder) has the result. Only the last option below
was built. The others fell to the schedule given beside each.

| Option | Why not |
|---|---|
| `flock`, or a lock file | A paused holder keeps out its successor, and a killed one leaves its file. Many mounts turn locks off |
| A lease | A holder can be paused between looking at the clock and renaming |
| Check the newest seal before each save | Two runs both pass the check, and both seal |
| Claim the folder in `restore` | A run that only reads would shut out the running job, and a backup may be read-only |
| One name for each number, made exclusively | Names are deleted, and numbers begin again after `finish`. A run that was paused before making 4 makes it in the next job's folder, above that job's 2 |
| A file `next`, made exclusively in the checkpoint before | The first save has none before it, and that entry may be a link to a backup, or another user's |
| **Each saver renames the others' drafts away, and publishes by renaming its own** | Chosen |

The chosen rule leaves nothing but the checkpoint in the folder between saves, and nothing after
`finish`. Its price is that two saves at the same moment may both fail, and that an empty folder
cannot say whether another run has finished or somebody has deleted the files. Both count as the
first.

It also moved the seal before the commit. With the commit first, another run could withdraw a draft
that the log already named. So the folder now decides, and a seal names its run and view, by which a
run knows a checkpoint of its own that never reached the log.

`AtEveryFileOperation.NoConfirmedStepIsLost` checks it on real processes. Its first version raised one
false alarm in 240 runs: a run began again after another had finished, and its new first step had
the name of its old one. Names now begin with the view's number.

[A later change](what-a-run-may-save-over.md) gave the empty folder a start file, and ran it on NFS. Nothing has run on Lustre.
The code allows for a rename that NFS repeats, and for a client's stale view of a name.

# With frequent changes of members, no write reached the folder

**Found** by a model of a week on spot hosts, and shown by a model-made test of the checkpoints.

**Cause.** A write was a series of steps in one view. If views were shorter than a write, each was begun and thrown away.

**Fix.** Once a write has been cut short, the next outlives its view. The work on its files goes on, and the next `restore` takes up the
leader's draft at the step that it had reached. A member's partner holds its parts of that checkpoint until the end, and writes them if it goes.

| Option | Why not |
|---|---|
| Put off changes until the write has ended | A fault or a notice does not wait |
| Let the members meet only through the folder | All would poll one file server, and the proof that a view has outlasted its listing would be gone |
| Carry every write on, from the first | It was written first. Every job then holds its partner's parts too, and a call that hangs once holds the folder up for good, against `TwoLevels.AHungFolderHoldsUpNeitherSavesNorARecoveryNorADrain` |
| Let a new leader take the draft up | Two seals would differ in their writer. The leader is one member of many, so the write begins anew |

Files were opened with `O_TRUNC`. A retired writer that woke could then have cut a file that its partner had finished, so that flag is gone.

**Test.** `checkpoints/changes_starve_the_folder` and `folder_keeps_up_with_changes`, `TwoLevels.AWriteOutlivesChangesOfMembersAndItsOwnCheckpoint` and the three after it.

**Cost.** Such a write holds twice its share of memory, and a restore takes one more small allreduce. The claim of the draft, a few
requests, must still fit into one view. A call that has not returned for 10 minutes is given up at the next change.

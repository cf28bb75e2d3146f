# A save was confirmed in a folder that was not shared

**Found** by a model-made test of checkpoints: [saves 1](../finds/saves.md).

**Cause.** Only the leader looked for the files, and it had written them all.

**Fix.** Only the leader makes the draft, and every member must see it before anything is written.

**Test.** `ASaveByTheLeaderAloneFailsIfTheFolderIsNotShared`, and the find's script in
`tests/faults/saves`.

**Cost.** One allreduce for each save.

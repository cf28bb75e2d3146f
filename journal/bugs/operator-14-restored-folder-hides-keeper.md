# A restored backup named a dead keeper for good

**Found** by a model-made test of the operator's tools.

**Cause.** The file `keeper` was written once.

**Fix.** A keeper that finds another address there calls it, and writes its own again if no keeper
is there.

**Test.** `Views.ComeFromAKeeperWhoseAddressABackupHasReplaced`,
`operator/restored_folder_hides_keeper`.

**Cost.** One of the looks of [the last fix](operator-13-restored-folder-stays-old.md).

# Four tools succeeded on what they should have refused or finished

**Found.** By model-made tests of the operator's tools and of the examples.

**Cause.** `chaos check` read a missing file as an empty one. The ranks of `replay` compared their
graphs but not their links. `replay` took a launcher's job of one for no job, and started ranks of
its own. The tomography took a converged checkpoint's word for the other files.

**Fix.** `chaos check` refuses a folder that lacks one of a process's files or holds no operation.
Ranks compare links. `replay` is a rank whenever a launcher says so, except that `--ranks` still
starts local ranks in a job of one, which is what an interactive Slurm shell is. The tomography
writes missing results again from the checkpoint.

**Test.** `Record.AFolderThatLacksAFileOrAnyOperationIsRefused`,
`Commands.PartsForDifferentLinksAreRefused`, `Commands.ReplayIsTheOneRankOfALaunchersJobOfOne` and
`Tomography.WritesLostResultsAgainFromTheLastCheckpoint` all failed on the released code.

**Wrong guesses.** The link cannot go into the graph's fingerprint, which prepared parts store.

**Cost.** None.

# The launcher deleted checkpoints that lay in its job folder

**Found.** By a model-made test of the operator's work.

**Cause.** It removed the folder with all its contents, and so did the Slurm recipe.

**Fix.** Both leave `checkpoint-*`. The next launcher takes a folder that holds only those for its
own.

**Test.** `RunCommand.LeavesCheckpointsInItsJobFolderForTheNextJob`.

**Cost.** A launcher that leaves checkpoints exits a second later.

# Two lone programs in batch scripts collided on a port

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** With a secret file exported, the second array job on a node found port 24600 in use.

**Cause.** Slurm's node list was read before the process was found to be alone.

**Fix.** A lone process does not read it.

**Test.** `Options.ALoneProgramInABatchScriptTakesNoFixedPort`. It was seen to fail on the released code.

**Cost.** None.

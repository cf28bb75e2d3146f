# Lost standard error was no failure

**Found.** By a model-made test of the operator's tools. `2>/dev/full` gave 0, and so did `--help
>/dev/full`.

**Cause.** Only standard output was checked, and only on one way out.

**Fix.** `main` checks both streams before it returns 0.

**Test.** `RunCommand.FailsIfErrorsOrItsHelpAreLost`.

**Cost.** None.

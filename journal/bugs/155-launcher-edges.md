# A failed restart, hosts from a pipe, and a folder with a blank went wrong

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** A restart that could not start killed the survivors at once. `--hosts <(...)` gave the
ranks an empty file. With a trailing blank, launcher and ranks used different folders.

**Cause.** An exception left the supervisor. The file was read twice. Only the ranks trimmed the name.

**Fix.** The failed restart counts as the rank's failure, the file is read once, and the launcher trims too.

**Test.** `RunCommand.ARestartThatCannotStartLetsTheOthersReport`, `NamesTheJobFolderAsItsRanksWillReadIt` and
`RunOnHosts.TakesTheHostsFromAPipe`. They were seen to fail on the released code.

**Cost.** None.

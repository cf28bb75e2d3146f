# Under `--hosts --restart`, the launcher killed healthy ranks as hung

**Found by.** A model-made test of the launcher, on real processes. The fix that replaces stopped ranks had caused it.

**How it showed.** A stopped rank outlived its connection, and each replacement, which took 11 s to reach `join`, was
killed after 9 s. A rank behind a link that dropped large packets was killed too, and so was its replacement.

**Cause.** Any call that connected and then timed out was charged to the rank's present process.

**Fix.** A remote rank is killed only if its own host finds it stopped: see 050-restart-stopped-rank.md.

**Test.** `RemoteRank.ThatRunsIsSparedWhenTheLauncherSuspectsIt`.

**Wrong guesses.** Counting a replacement's silence only after its first answer. That leaves the bad link.

**Cost.** None.

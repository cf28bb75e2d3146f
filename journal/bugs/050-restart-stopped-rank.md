# `--restart` never replaced a stopped rank

**Found by.** A model-made test written from public reports about other libraries.

**How it showed.** The healthy ranks gave up, and used all the restarts.

**Cause.** Only an exit led to a restart.

**Fix.** While restarts are left, the launcher runs `landfall status` on the job. It kills a rank that some
other has lost, if the rank's host takes the call and its process has not answered three surveys in a row. A
rank that answers, or that the launcher cannot reach, is spared, so a bad link restarts nobody.

**Test.** `RunCommand.ReplacesAStoppedRankThatTheJobHasLost`. It was seen to fail on the released code. On
real processes the replacement came 12.2 s after the stop, in one run.

**Wrong guesses.** Looking at whether the child is stopped misses a program under a wrapper or on another
host, and would kill a rank in a debugger.

**Cost.** A status query for each rank every second, or 100 a second in a larger job. The survivors must wait
a few seconds beyond the loss.

**Under `--hosts`.** There this check killed healthy ranks (new-healthy-ranks-killed-as-hung.md). So the survey only
raises a suspicion, and the rank's keeper kills it if `/proc` on its host shows a process of its session stopped.
The shell that takes such orders has a session of its own, or stopping the rank's group would stop it too.
`RemoteRank.ThatHasStoppedIsReplaced` failed before. A remote rank in a debugger or a frozen control group is spared.

**A stopped rank that nobody has lost.** A replacement's `join` waits for every rank, so such a rank is ended too while a
restarted one is joining a running job. At first that killed a rank which was paused within a long `peer_timeout`,
as a model-made test found. Ranks now report their timeout, and the launcher waits it out. `RunCommand.ReplacesAStoppedRankForWhichARestartWaits` fails without that.

**Stopped before `join` returned.** A model-made soak of the tomography example found two forms that stayed. A restart that was
stopped under its script before it had a port refused the launcher's calls, and only the script's own state was looked at. Now any
stopped process of the rank's group counts. And a restart that waited in the job's first `join` did not count as waiting, since no
rank ran. No rank reports its `peer_timeout` then, so that of the launcher's environment is used.
`ReplacesARestartThatStopsUnderItsScriptBeforeItJoins` and `ReplacesAStoppedRankForWhichARestartWaitsInTheFirstJoin` fail without that.

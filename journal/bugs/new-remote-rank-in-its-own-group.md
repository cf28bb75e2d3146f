# A remote rank in a process group of its own got no signal

**Found by.** A model-made test of the launcher, on real processes.

**How it showed.** Under `run --hosts -- timeout 100 PROGRAM`, SIGTERM never arrived, and the rank outlived the launcher.

**Cause.** The keeper signalled its own group, and `timeout` leaves that.

**Fix.** It also signals every other group of its session, or of a session that the rank has made, as `/proc` lists them.

**Test.** `RemoteRank.UnderTimeoutGetsTheLaunchersSignal` and `InAGroupOrSessionOfItsOwnGetsSignalsAndEndsWithTheLauncher`.
They fail without the fix.

**Wrong guesses.** Making the rank a group's leader, as a local one is. `setsid PROGRAM` would then fork and return at once.

**Cost.** One read of the host's process list for each signal.

# A start that failed for a moment was taken as final

**Found.** By a model-made test of what real hosts do.

**Showed.** A host that had its sshd before its mount spent all ten restarts within seconds. A jump
host dropped 10 of 40 logins, and the job gave 255. A container that had been stopped and started
was turned away until the job failed.

**Cause.** A start was repeated only after SIGTERM, and only for the code 255. A container keeps its
machine's boot id, and the ban of 3 minutes outlasted the wait of 2.

**Fix.** A failed start is repeated until its deadline, which depends on whether another host could
do. A boot is known by the start of process 1 too, unless a wrapper may make a container for each
agent.
Letting the wait outlast the ban was tried, and broke the promise of `LANDFALL_JOIN_TIMEOUT`.

**Test.** `agents/restart_waits_for_a_mount`, `agents/restarted_container_is_taken` and
`HostAgents.AreStartedAgainIfALoginIsDropped`.

**Cost.** A host that cannot be reached fails a start 6 s later, and a dead spare delays the next by
as much.

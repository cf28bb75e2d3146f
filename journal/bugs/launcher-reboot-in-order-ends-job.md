# A host's orderly reboot ended a job that a power cut did not

**Found** by a model-made test over a real sshd. All processes of one host got SIGTERM, in a job with only
`--restart`. The job ended with 143, and with all its restarts left.

**Cause.** An agent that is told to end starts no more ranks, and the supervisor took that for the end of
restarts on its host.

**Fix.** Such a host counts as lost. Its ranks are moved or left out if they can be, and otherwise restarted
under a new agent there. Only a task of Slurm can get no new agent. A host that is going down refuses ssh at once, which
spent ten restarts in a second, so one restart now tries it every 5 s until the time for a `join` is over.

**Test.** `tests/faults/launcher/agent_returns_after_shutdown.sh`, and
`HostAgents.AreStartedAgainOnceTheirHostHasRebooted`.

# After a takeover, `add` waited for the agent of a drained host

**Found.** By a model-made test that drained a host, drained the supervisor's, and added the first
again. With `--within 30` that failed, although the host was up.

**Cause.** The new supervisor knew the old agent from the ledger, but not that it had left. It
started no other until that had been silent for 34 s.

**Fix.** On a host that is being added, an agent without ranks is given up after 2.5 s of silence.

**Test.** `faults pool/add_waits_for_an_old_agent`.

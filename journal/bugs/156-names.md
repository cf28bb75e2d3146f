# Slow, stale and local names kept a job from starting

**Found by.** A model-made test of a job's start, on real processes.

**How it showed.** With a name server that took 5 s, `join` threw after 160 s and called everybody missing. A
name that was stale for 3 s was never looked up again. `localhost` among other hosts timed out with a false
cause.

**Cause.** `getaddrinfo` blocked the thread that answers the other ranks, and its first answer was kept for
good. `localhost` is another address on each host.

**Fix.** `Resolver` looks names up on up to eight threads, and again now and then. `localhost` beside another
host is refused, by the launcher or by its rank.

**Test.** `Names.*` and `RunOnHosts.RefusesLocalhostBesideAnotherHost`. They were seen to fail on the released
code.

**Cost.** A look-up may outlive `join`. Name servers are asked again while a job waits.

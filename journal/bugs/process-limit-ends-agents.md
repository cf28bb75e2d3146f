# Three seconds at the process limit ended every agent of a detached job

**Found** by a model-made test of other systems' bug reports. All six agents ended with `cannot start a thread to copy the output`.
Where `pidfd_open` is refused, an agent ended at the first rank that it had to kill.

**Cause.** A deputy starts a thread for each piece of the output, and nothing caught the failure. The wait for a killed rank needed
a pidfd.

**Fix.** The piece stays in its queue until a thread can be had. Without a pidfd, the wait looks every 2 ms.

**Cost.** None.

**Test.** `launcher/refused_calls_end_agents`.

# Two tests of SIGTERM race the agent's notice

**Found by** repeating the new fault scripts on crowded cores. `launcher/one_hosts_sigterm_by_name_gives_0` and `sigterm_taken_by_sigwait_gives_0` each failed in 8 of 30 runs.

**Cause.** The tests were wrong. They signalled the rank and its agent at once, and took it that the ranks would save and exit first. If the agent's notice reached a
save, the rank left as planned, and the other two rightly worked on without end.

**Fix.** The rank gets its signal first, and all ranks wait after their last save until the agent has had its own. Landfall sees no more of the rank's signal than before.
Both held in 30 of 30 crowded runs, and both still give 0 on 0.6.

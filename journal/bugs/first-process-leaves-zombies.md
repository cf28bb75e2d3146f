# As a container's first process, an agent reaped no orphans

**Found** by a model-made test of what real hosts do.

**How it showed.** A rank ran a short command in the background in each step. There were over 600 zombies after 10 s, on the way to the
process limit.

**Cause.** Process 1 inherits every orphan, and a launcher waits only for the ids that it has started.

**Fix.** There it forks first. Process 1 only reaps, passes signals on, and exits as its child does. To reap in the agent itself would
free the ids of ended ranks, which it keeps until it has killed their groups.

**Test.** `launcher/first_process_leaves_zombies`.

**Cost.** One more process in such a container.

**A regression of this fix,** found by the next model-made test: a SIGINT for the process group reached the launcher twice, and cut a
save short. The child now has a session of its own, and process 1 another name. `launcher/first_process_doubles_signals` shows it.
And Ctrl-Z stopped the child for good. Process 1 now passes on no signal that stops.

# The Slurm recipe killed a restarted script that was working

**Found** by [a model-made test](../finds/sweeps.md) of [the fix for stopped restarts](arrays-01-faults-in-the-slurm-fixes.md), which brought it.

**Cause.** A script counted as stopped if `wchan` said that it waited for children, and all of those were stopped. That file
speaks only of the main thread, and another thread was storing the results.

**Fix.** The guess is deleted. A script counts as stopped only if it is, or if its Landfall program is.

| Option | Outcome |
|---|---|
| Read `wchan` of every thread | Not built: it stays a guess, since a timer can end such a wait. It would still miss `tee` and `timeout` |

**Cost.** A late restart that waits for some other stopped child holds the nodes, as it did before that fix. That is the lesser harm, and it stays open:
arrays/stopped_child_of_a_restart_holds_the_nodes.sh and sweeps/wrapped_stop_holds_the_nodes.sh show it.

**Test.** tests/faults/sweeps/working_thread_is_killed.sh.

**Later.** [The agents](../one-agent-on-each-host.md) have replaced the files from which the recipe inferred this.

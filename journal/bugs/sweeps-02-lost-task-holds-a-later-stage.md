# A Slurm task that was lost in an earlier stage disabled the watcher

**Found** by [a model-made test](../finds/sweeps.md) of [the wait for a script that misses two stages](arrays-01-faults-in-the-slurm-fixes.md), which brought it.

**Cause.** The watcher waited for a restarted task until it said that it had ended or was stopped. A lost task says neither, so a
stopped rank of a later stage held the nodes.

**Fix.** A restarted task touches its record of failures each second. For a failure of an earlier stage, the watcher waits only while
that time changes, and gives up after 10 s plus `peer_timeout` without a change. It compares no clocks, and a touch needs no room.
If a cleaner has taken the record, it waits.

| Option | Outcome |
|---|---|
| Wait only for failures of the last stage again | Not built: it kills the working script of arrays/restart_misses_two_stages.sh |
| Ask for the sign of life in the last stage too | Not built: a slow folder could then get a script killed that was always safe |

**Left, by reading.** A lost task still disables the watcher if it failed in the last stage, or if its record is gone. A script that has
missed a whole stage is killed if its touches do not show for that long.

**Cost.** None for a healthy job.

**Test.** tests/faults/sweeps/lost_task_holds_a_later_stage.sh.

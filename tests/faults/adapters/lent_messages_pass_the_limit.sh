#!/usr/bin/env bash
# U3: a model-made test of a subscription with room for 16 MiB, whose handler takes each message by
# reference and leaves a task that does not use it. With CONTROL=1 it takes the message by value.
source "$(dirname "$0")/../harness/runtimes.sh"
build deputy_leaves_for_a_waiting_task/team_cases -fopenmp
OMP_MAX_TASK_PRIORITY=1 OMP_WAIT_POLICY=passive job 60 -n 2 -- ./team_cases memory
peak=$(sed -n 's/.*peak=//p' log)
[ -n "$peak" ] || broken "no result"
((peak > 100)) && bug "with room for 16 MiB, the receiver grew to $peak MiB"
holds "the receiver's peak was $peak MiB"

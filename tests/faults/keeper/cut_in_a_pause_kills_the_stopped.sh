#!/usr/bin/env bash
# A model-made test. All ranks of a job with `--restart` are stopped. One host is cut off meanwhile, and later one rank is killed,
# whose restart then waits in `join`. No other rank may be ended, and the checkpoint in memory must last. CONTROL=1: only the pause.
source "$(dirname "$0")/../harness/saving_agents.sh"
export LANDFALL_PEER_TIMEOUT=2
start_saving 5 --restart
for rank in 0 1 2 3 4; do pids[rank]=$(pid_of agent1.log $rank); done
kill -s STOP "${pids[@]}"
sleep 1.5
control || cut_off 4
sleep 9
heal 4
! has_said 'stays stopped' || bug "in the cut: $(said 'stays stopped' | head -n 1)"
control || { kill -s KILL "${pids[2]}" && unset 'pids[2]' && sleep 7; }
! has_said 'stays stopped' || bug "after the crash: $(said 'stays stopped' | head -n 1)"
kill -s CONT "${pids[@]}"
control || expect_step_2 20
holds "no stopped rank was ended"

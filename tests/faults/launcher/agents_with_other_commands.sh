#!/usr/bin/env bash
# A model-made test. Of three agents by hand, one has other arguments. It must be refused, with or without
# recovery, and the job must start once it has been put right. With LANDFALL_PROGRAM, commands may differ.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 3
start_with() {
  ip netns exec "h$1" landfall agent --hosts hosts "${options[@]}" -- env "INPUT=$2" ./program hello >"agent$1.log" 2>&1 &
  agents[$1]=$!
}
all_succeed() { for host in 1 2 3; do wait "${agents[host]}" || bug "$1: $(cat agent?.log)"; done; }

for recovery in --restart --stage=one; do
  options=("$recovery") LANDFALL_JOB_ID=run$recovery
  start_with 1 old && start_with 2 old && start_with 3 new
  within 10 gone "${agents[3]}" || bug "the agent with other arguments stays"
  ! wait "${agents[3]}" && has agent3.log 'command.*differ' || bug "it was not refused: $(<agent3.log)"
  start_with 3 old
  all_succeed "the job failed with the right command"
done
export LANDFALL_PROGRAM=mixed LANDFALL_JOB_ID=run-mixed
options=(--restart)
for host in 1 2 3; do start_with $host $host; done
all_succeed "a job of several programs failed"
holds "only commands that were not meant to differ are refused"

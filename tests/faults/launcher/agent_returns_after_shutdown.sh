#!/usr/bin/env bash
# A host is rebooted in order, so its agent gets SIGTERM. The job has only --restart, and the host's next agent must get the rank.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 3
export STEPS=60
options=(--restart)
for host in 1 2 3; do start_agent $host; done
expect agent1.log '^\[2\] view 1 of 3'
kill -s TERM "${agents[3]}"
wait "${agents[3]}" && bug "the agent gave 0, although it left early"
start_agent 3
within 20 has agent1.log '^\[2\] view [2-9] of 3' || bug "the rank is not back: $(grep -h '^landfall' agent[13].log)"
expect_success 3 1 2 3
holds "the host has its rank again"

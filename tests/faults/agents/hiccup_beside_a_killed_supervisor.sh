#!/usr/bin/env bash
# Agents by hand. The supervisor is killed and its agent stalls for 8 s, as on a host that is short of memory. The agent lives, so its
# rank must stay. CONTROL: the supervisor is not killed.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 3
options=(--restart)
export STEPS=300
for host in 1 2 3; do start_agent $host; done
expect agent1.log 'view 1 of 3'
sleep 1
kill -s STOP "${agents[1]}"
control || pkill -KILL -f -- '--link supervisor'
sleep 8
kill -s CONT "${agents[1]}"
! within 3 gone "${agents[1]}" || bug "a living agent was ended: $(grep -h 'lacks its agent' agent?.log)"
expect_success 3 1 2 3
holds "the job has all its ranks"

#!/usr/bin/env bash
# A model-made test. Agents by hand. Before they can elect, the supervisor's host is back with another launch under the same id, here
# of a hosts file that lists only itself. Its supervisor refuses them, which must end no rank.
# CONTROL: it comes back with no agent.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 3
export STEPS=150
options=(--restart --min-ranks 2)
for host in 1 2 3; do start_agent $host; done
expect agent1.log '^\[2\] view 1 of 3'
kill -s STOP "${agents[2]}" "${agents[3]}"
power_off 1
mkdir other && head -n 1 hosts >other/hosts
control || (cd other && exec ip netns exec h1 landfall agent --hosts hosts --restart -- sh -c 'echo up; exec sleep 100' >../other.log 2>&1) &
control || expect other.log up
ip link set v1 master bridge0
kill -s CONT "${agents[2]}" "${agents[3]}"
expect_success 2 2 3
holds "the job went on without that host"

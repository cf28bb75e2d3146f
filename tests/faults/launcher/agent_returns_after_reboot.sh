#!/usr/bin/env bash
# A host of a job whose agents were started by hand loses power, and is back 3 s later with an empty TMPDIR. Its new agent must
# take the rank again, without waiting for the old one to be given up.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 3
export STEPS=100
options=(--restart --min-ranks 2)
for host in 1 2 3; do start_agent $host; done
expect agent1.log '^\[2\] view 1 of 3'
ip link set v3 nomaster
ip netns pids h3 | xargs kill -s STOP
ip netns pids h3 | xargs kill -s KILL
rm -r tmp3
sleep 3
ip link set v3 master bridge0
start_agent 3
within 20 has agent1.log '^\[2\] view [2-9] of 3' || bug "the rank is not back: $(grep -h '^landfall' agent[13].log)"
expect_success 3 1 2 3
holds "the host has its rank again"

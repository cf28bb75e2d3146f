#!/usr/bin/env bash
# A host is shut down, so each of its processes gets SIGTERM, and its rank exits with 0. The others work on, so that rank must move to
# the spare. CONTROL: the rank dies of the signal.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 4
options=(--spare-hosts 1 --min-ranks 3)
export STEPS=160 OBLIGES=$((1 - CONTROL))
for host in 1 2 3 4; do start_agent $host; done
expect agent1.log 'view 1 of 3'
ip netns pids h2 | xargs kill -s TERM
expect_success 3 1 3 4
holds "$(last agent1.log 'moving it')"

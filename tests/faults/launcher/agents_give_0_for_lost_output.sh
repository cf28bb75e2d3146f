#!/usr/bin/env bash
# Agents are started by hand, and the first host's disk has no room for the output. Every agent must give the job's status, which is 1.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 2
export STEPS=1
start_agent 1 /dev/full
start_agent 2
for host in 1 2; do
  wait "${agents[host]}"
  status=$?
  have 2 'part.*' || broken "the job did not run"
  ((status == 1)) || bug "the agent of host $host gave $status"
done
holds "both agents gave 1"

#!/usr/bin/env bash
# 32 hosts have a hard `ulimit -n` of twice the number of ranks, as running.md asks. The job must work, or name that limit.
# CONTROL: the limit is far higher.
# Heavy: it has 32 hosts, and waits for 30 s.
# Known issue: no view
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 32
options=(--restart)
export STEPS=20
control || ulimit -n 64
for host in $(seq 32); do start_agent "$host"; done
has_an_outcome() { grep -Eqs 'view 1 of 32|ulimit|descriptor|open files' agent*.log; }
within 30 has_an_outcome || bug "no view has begun, and nothing names the limit: $(last agent1.log .)"
holds "$(grep -Eh -m 1 'view 1 of 32|ulimit|descriptor|open files' agent*.log | head -n 1)"

#!/usr/bin/env bash
# 32 hosts have a hard `ulimit -n` of twice the number of ranks, as the manual of 0.6 asked. The job must be refused with a
# number, and must work with just that. CONTROL: it begins with a far higher limit.
# Busy: it has 32 hosts.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 32
options=(--restart)
export STEPS=20
if ! control; then
  (
    ulimit -n 64
    for host in $(seq 32); do start_agent "$host" "refused$host.log"; done
    within 30 grep -Eqs 'ulimit -n.* needs [0-9]+' refused1.log || exit
    wait "${agents[1]}" && exit 1
    power_off $(seq 2 32)
  ) || bug "the job was not refused with a number: $(last refused1.log .)"
  for host in $(seq 2 32); do ip link set "v$host" master bridge0; done
  ulimit -n "$(grep -Eo -m 1 'needs [0-9]+' refused1.log | cut -d ' ' -f 2)"
fi
export LANDFALL_JOB_ID=run-2
for host in $(seq 32); do start_agent "$host"; done
within 30 grep -qs 'view 1 of 32' agent1.log || bug "no view has begun with a limit of $(ulimit -n): $(last agent1.log .)"
expect_success 32 $(seq 32)
holds "the job works with a limit of $(ulimit -n)"

#!/usr/bin/env bash
# Agents by hand. The supervisor is killed, and the switch is out for 25 s. Any host could then take over, so no rank may end.
# Chance decides which host wins, so eight jobs run side by side. CONTROL: the supervisors are not killed.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 3
printf '#!/bin/sh\necho up; exec sleep 300\n' >program
for job in {1..8}; do
  options=(--restart --keeper-port $((19000 + 10 * job))) LANDFALL_JOB_ID=run-$job
  for host in 1 2 3; do start_agent $host "job$job-$host.log"; done
done
for job in {1..8}; do
  for rank in 0 1 2; do expect "job$job-1.log" "^\[$rank\] up"; done
done
sleep 2
for host in 1 2 3; do ip link set "v$host" nomaster; done
control || pkill -KILL -f -- '--link supervisor'
sleep 25
for host in 1 2 3; do ip link set "v$host" master bridge0; done
sleep 8
left=$(pgrep -cfx 'sleep 300')
((left == 24)) || bug "$left of 24 ranks are left: $(grep -h 'job ends' job*.log | head -n 1)"
holds "all ranks run"

#!/usr/bin/env bash
# Agents by hand. The first host cannot write the output, and the others come late: it must still hand over, and lose no line. Then
# it reboots, and starts its agent before its network is up. That must found no job, and enter the real one later.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 3
export STEPS=150
options=(--restart --min-ranks 2)
sh -c 'printf "#!/bin/sh\necho starting\nexec ./solver \"\$@\"\n" >script; chmod +x script; mv program solver; mv script program'
start_agent 1 /dev/full
sleep 4
for host in 2 3; do start_agent $host; done
within 15 has agent3.log '^\[0\] view 1 of 3' && has agent3.log '^\[0\] starting' || bug "the output is lost"
power_off 1
start_agent 1
! within 3 has agent1.log '^\[0\] starting' || bug "a host without a network has founded a job"
ip link set v1 master bridge0
within 20 has agent3.log '^\[0\] view [2-9] of 3' || bug "the rank is not back: $(grep -h '^landfall' agent?.log)"
expect_success 3 1 2 3
holds "the host has its rank again"

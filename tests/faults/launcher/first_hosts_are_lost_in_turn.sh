#!/usr/bin/env bash
# Agents by hand on seven hosts, of which two are spares. The supervisor's host loses its power, together with the next in line.
# Then the new supervisor's host is told to leave, and the first host comes back. The job must go on each time, and `status` and
# `retire` must find it.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 7
export STEPS=300 WATCHES_FROM=3
options=(--restart --min-ranks 3 --spare-hosts 2 --job-dir job)
for host in 1 2 3 4 5 6 7; do start_agent $host; done
expect agent1.log '^\[1\] view 1 of 5'
sleep 1
power_off 1 5
within 20 grep -qs 'view 2 of 5' agent3.log || bug "no view within 20 s: $(grep -h '^landfall' agent?.log)"
landfall status job | grep -q '5 running' || bug "status does not find the job"
kill -s TERM "${agents[3]}"
within 3 gone "${agents[3]}" || bug "the supervisor's agent stays after SIGTERM"
within 3 grep -qs 'view 3 of 4' agent7.log || bug "no view after the handover: $(grep -h '^landfall' agent?.log)"
ip link set v1 master bridge0 && start_agent 1 again.log
# The rank that was left out waits there. This program heeds no notice, so that rank comes in only when the view ends.
within 10 test -e notice.1 || bug "the first host is not back: $(<again.log)"
landfall retire job --ranks 1 || bug "retire does not find the job"
within 10 has agent7.log 'rank 1 is out of .* or was retired' || bug "the supervisor has missed the retirement"
expect_success 4 1 2 4 6 7
holds "three supervisors in turn"

#!/usr/bin/env bash
# A model-made test. Two of five agents are told to end just as the supervisor's host is lost, so no record ever drops them. The other
# two are no majority without them, and must still go on. CONTROL: none is told to end.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 5
export STEPS=100
options=(--min-ranks 2)
for host in 1 2 3 4 5; do start_agent $host; done
expect agent1.log '^\[4\] view 1 of 5'
power_off 1
control || kill -s INT "${agents[2]}" "${agents[4]}"
took_over() { cat agent[2-5].log | grep -q 'has taken over'; }
within 20 took_over || bug "nobody has taken over"
control || within 10 gone "${agents[2]}" || bug "an agent stays after it has been dropped"
holds "the leavers have voted"

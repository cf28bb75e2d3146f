#!/usr/bin/env bash
# A model-made test of V8 and I12. In the first of two stages, ranks 1 and 2 move from two hosts to one spare host
# with two slots. The second stage must run. CONTROL: the hosts file gives each of them another port.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 600
two_stages
make_hosts 4
printf '198.18.5.%s\n' 1 2 "3$(control && echo :24601)" '4 slots=2' >hosts
LANDFALL_JOIN_TIMEOUT=8s landfall run --hosts hosts --remote-start "$(dirname "$0")/fake-ssh" \
  --spare-hosts 1 -- ./stages >out 2>&1 &
expect out 'saved [0-9]'
kill -s KILL "$(pid_of 1)" "$(pid_of 2)"
wait $!
code=$?
show out
reports=$(grep -c '"digest"' out)
((reports > 0)) || broken "the first stage did not end"
((code == 0 && reports == 2)) || bug "status $code, and $reports of 2 stages ran: $(grep -m 1 -o 'port .* in use.*' out)"
holds "both stages ran"

#!/usr/bin/env bash
# A model-made test of V8 and I12. Between two stages, rank 0 is killed and moves to the spare host. The second stage
# must run. CONTROL: it is killed during the first stage.
source "$(dirname "$0")/lib.sh"
chain graph.csv 3 300
two_stages
make_hosts 4
printf '198.18.5.%s\n' 1 2 3 4 >hosts
control || touch hold
LANDFALL_JOIN_TIMEOUT=8s landfall run --hosts hosts --remote-start "$(dirname "$0")/../launcher/fake-ssh" \
  --spare-hosts 1 -- ./stages >out 2>&1 &
expect out 'saved [0-9]'
control || expect out '^\[0\] has done stage one'
kill -s KILL "$(<script.0)"
rm -f hold
wait $!
code=$?
show out
reports=$(grep -c '"digest"' out)
((reports > 0)) || broken "the first stage did not end"
((code == 0 && reports == 2)) || bug "status $code, and $reports of 2 stages ran: $(grep -m 1 -o 'rank . of 3 waited.*' out)"
holds "both stages ran"

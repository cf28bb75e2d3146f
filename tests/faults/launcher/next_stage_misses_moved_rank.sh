#!/usr/bin/env bash
# A model-made test of V8 and I12. Rank 0 is killed during the first of two stages, and moves to the spare host. The
# second stage must run. If it is killed between them and runs the first again, its join must say why it fails.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 300
two_stages
make_hosts 4
printf '198.18.5.%s\n' 1 2 3 4 >hosts

# kill_rank_0_after PATTERN sets `code` and `reports`.
kill_rank_0_after() {
  rm -f out
  LANDFALL_JOIN_TIMEOUT=8s landfall run --hosts hosts --remote-start "$(dirname "$0")/fake-ssh" \
    --spare-hosts 1 -- ./stages >out 2>&1 &
  expect out "$1"
  kill -s KILL "$(<script.0)"
  rm -f hold
  wait $!
  code=$?
  show out
  reports=$(grep -c '"digest"' out)
  ((reports > 0)) || broken "the first stage did not end"
}

kill_rank_0_after 'saved [0-9]'
((code == 0 && reports == 2)) || bug "status $code, and $reports of 2 stages ran: $(grep -m 1 -o 'rank . of 3 waited.*' out)"
control && holds "both stages ran"

touch hold
kill_rank_0_after '^\[0\] has done stage one'
((code != 0)) && grep -q "lost after the job's final commit" out || bug "status $code after a kill between the stages"
holds "both stages ran after a kill in the first, and a finished stage was not run again"

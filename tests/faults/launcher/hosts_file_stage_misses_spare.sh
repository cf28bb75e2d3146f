#!/usr/bin/env bash
# A model-made test of V10 and I12. Three ranks and two spares meet by a hosts file, and run a script of two stages. Rank 1 is
# killed in the first, and a spare takes its place. The second stage must run too. CONTROL=1: no kill.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 500
two_stages
printf '127.0.0.1\n%.0s' 1 2 3 4 5 >hosts
(umask 077 && head -c 32 /dev/urandom | base64 >secret)
export LANDFALL_SECRET_FILE=$PWD/secret LANDFALL_JOB_ID=run-1 LANDFALL_KEEPER=127.0.0.1:7100
export LANDFALL_INTERFACE=lo LANDFALL_JOIN_TIMEOUT=6s LANDFALL_PEER_TIMEOUT=2s
landfall keeper --port 7100 >keeper.log 2>&1 &
scripts=()
for rank in 0 1 2 3 4; do
  LANDFALL_HOSTS=$PWD/hosts LANDFALL_SIZE=5 LANDFALL_SPARES=2 LANDFALL_RANK=$rank ./stages >>out 2>&1 &
  scripts+=($!)
done
expect out 'saved [0-9]'
control || kill -s KILL "$(pid_of 1)"
wait "${scripts[@]}"
show out
reports=$(grep -c '"digest"' out)
((reports > 0)) || broken "the first stage did not end"
control || has out 'view [2-9]: 3 ranks' || broken "no spare took the rank"
((reports == 2)) || bug "the second stage never ran, although two spares waited: $(grep -m 1 -o 'rank . of 3 waited[^(]*' out)"
holds "both stages ran"

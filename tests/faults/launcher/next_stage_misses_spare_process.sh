#!/usr/bin/env bash
# A model-made test of V10 and I12. Three ranks and two spares run a script of two stages, beside a keeper. Rank 1 is
# killed in the first, and a spare takes its place. The second stage must run too. CONTROL: no kill.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 500
two_stages
export LANDFALL_JOB_DIR=$PWD/job LANDFALL_INTERFACE=lo LANDFALL_JOIN_TIMEOUT=8s
mkdir -m 700 job
landfall keeper job >keeper.log 2>&1 &
scripts=()
for rank in 0 1 2 3 4; do
  LANDFALL_SIZE=5 LANDFALL_SPARES=2 LANDFALL_RANK=$rank ./stages >>out 2>&1 &
  scripts+=($!)
done
expect out 'saved [0-9]'
control || kill -s KILL "$(pid_of 1)"
wait "${scripts[@]}"
show out
reports=$(grep -c '"digest"' out)
((reports > 0)) || broken "the first stage did not end"
((reports == 2)) || bug "the second stage never ran, although two spares waited: $(grep -m 1 -o 'rank . of 3 waited[^(]*' out)"
holds "both stages ran"

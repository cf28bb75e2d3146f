#!/usr/bin/env bash
# A model-made test of V10 and I12. Three ranks and a spare run a script of two stages, beside a keeper. Rank 1's script is
# killed between the stages, and the operator even retires it. The spare must take its place. CONTROL: no kill.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 100
two_stages
export LANDFALL_JOB_DIR=$PWD/job LANDFALL_INTERFACE=lo LANDFALL_JOIN_TIMEOUT=10s
mkdir -m 700 job && touch hold
landfall keeper job >keeper.log 2>&1 &
expect keeper.log LANDFALL_KEEPER
scripts=()
for rank in 0 1 2 3; do
  LANDFALL_SIZE=4 LANDFALL_SPARES=1 LANDFALL_RANK=$rank ./stages >"$rank.log" 2>&1 &
  scripts+=($!)
done
for rank in 0 1 2 3; do expect "$rank.log" 'has done stage one'; done
control || { kill -s KILL "${scripts[1]}" && landfall retire job --ranks 1 --dead >retire.log 2>&1; }
rm hold
wait "${scripts[@]}" 2>/dev/null
has 0.log 'has done stage two' || bug "the second stage never ran, although a spare waited: $(first 0.log 'to join')"
holds "both stages ran"

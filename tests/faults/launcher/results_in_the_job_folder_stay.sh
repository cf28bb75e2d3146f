#!/usr/bin/env bash
# A model-made test of "Landfall removes only its own files". The ranks write their results into the job folder, which
# the launcher has made. They must be there afterwards, with nothing else, and the same command must run again.
# CONTROL: they write elsewhere.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 20
control && place=. || place=job
for round in 1 2; do
  run log -n 2 --restart --job-dir job --stage one -- sh -c "landfall replay graph.csv --workers 1 --checkpoint-every 0.1 &&
    mkdir -p $place/tiles && echo $round | tee $place/result $place/log-of-mine $place/tiles/size" ||
    bug "run $round gave $?: $(first log '^landfall: ')"
  for file in result log-of-mine tiles/size; do
    has "$place/$file" "^$round$" || bug "the job gave 0, and $file is gone"
  done
done
left=$(find job "$TMPDIR" -mindepth 1 2>/dev/null | grep -Ev '^job/(result|log-of-mine|tiles|left-by-landfall)' | xargs)
[[ -z $left ]] || bug "Landfall has left $left"
holds "the results stayed, and nothing else"

#!/usr/bin/env bash
# A model-made test of V9 and "Status 0 means that the work was done". After the first stage's final commit, rank 1's
# script cannot store its results, and exits with 3. Nobody makes up for that. CONTROL: that stage is the last.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 50
cat >script <<'END'
for stage; do
  LANDFALL_STAGE=$stage landfall replay graph.csv --json || exit
  echo results >"$stage.$LANDFALL_RANK" || exit 3
done
END
ln -s /dev/full one.1
if control; then stages=(one); else stages=(one two); fi
landfall run -n 3 --min-ranks 2 -- sh script "${stages[@]}" >out 2>&1
code=$?
show out
grep -q 'rank 1 exited with code 3' out || broken "rank 1 did not fail"
((code != 0)) || bug "status 0, although rank 1 failed by itself after the final commit, and its results are missing"
holds "status $code"

#!/usr/bin/env bash
# In a script of two stages, ranks 0 and 1 wait in the second `join` for rank 2, which is still in the first
# program. `landfall status` must name rank 2. CONTROL: rank 2 is between the programs.
source "$(dirname "$0")/../harness/hosts.sh"
build program
cat >script <<'END'
late=$((LANDFALL_RANK == 2 ? 60000 : 0))
if [ "$CONTROL" = 1 ]; then inside=0; else inside=$late; fi
LANDFALL_STAGE=mesh KIND=plain OTHERS_MS=$inside ./program parts
sleep $((late / 1000))
LANDFALL_STAGE=solve ./program hello
END
landfall run -n 3 --job-dir job -- sh script >out 2>&1 &
within 20 have 2 'part.*' || broken "the job did not start: $(tail -n 1 out)"
sleep 3
landfall status job | tee answer && landfall status job --json >json || broken "status failed"
grep -q '"holding_up":\[2\]' json || bug "it gives $(grep -o '"holding_up":[^]]*]' json), and says: $(sed -n 2p answer)"
holds "$(sed -n 2p answer)"

#!/usr/bin/env bash
# A model-made test of views.md: "If a script dies between stages, retire its rank, and a spare starts it in the next". The
# spare reaches the second stage more than peer_timeout before any rank does. CONTROL: the ranks do not linger.
source "$(dirname "$0")/../harness/hosts.sh"
build reporter
cat >stages <<'END'
LANDFALL_STAGE=one ./reporter || exit
touch "between.$LANDFALL_RANK"
[ "$LANDFALL_RANK" = 3 ] || until [ -e go ]; do sleep 0.05; done
LANDFALL_STAGE=two ./reporter
END
export LANDFALL_JOB_DIR=$PWD/job LANDFALL_INTERFACE=lo LANDFALL_JOIN_TIMEOUT=15s LANDFALL_PEER_TIMEOUT=2s
mkdir -m 700 job
landfall keeper job >keeper.log 2>&1 &
expect keeper.log LANDFALL_KEEPER
scripts=()
for rank in 0 1 2 3; do
  LANDFALL_SIZE=4 LANDFALL_SPARES=1 LANDFALL_RANK=$rank sh stages >>log 2>&1 &
  scripts+=($!)
done
within 30 have 4 'between.*' || broken "the first stage did not end"
kill -s KILL "${scripts[1]}"
if control; then touch go && within 10 have 2 'job/stage-????????????????'; fi
landfall retire job --ranks 1 --dead >retire.log 2>&1
within 5 gone "${scripts[3]}"
touch go
wait "${scripts[0]}" || bug "the second stage never ran: $(first log reporter:)"
holds "both stages ran"

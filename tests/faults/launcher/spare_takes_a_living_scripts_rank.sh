#!/usr/bin/env bash
# A model-made test of spares. Three ranks and a spare run a script of two stages, beside a keeper. Rank 1 is killed after the
# first stage's final commit, and its script goes on, since that stage is done. It takes longer than peer_timeout
# between the stages. The second stage must run, and every script must end with 0. CONTROL: no kill.
source "$(dirname "$0")/../harness/hosts.sh"
build reporter
cat >stages <<'END'
LANDFALL_STAGE=one KILLED=$((CONTROL == 0 ? 1 : -1)) ./reporter || [ -e committed ] || exit
touch "between.$LANDFALL_RANK"
[ "$LANDFALL_RANK" != 1 ] || until [ -e go ]; do sleep 0.05; done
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
within 5 have 1 'job/spare-for-*-in-*'
touch go
failed=0
for script in "${scripts[@]}"; do wait "$script" || ((++failed)); done
((failed == 0)) || bug "$failed of 4 scripts failed: $(first log reporter:)"
holds "both stages ran"

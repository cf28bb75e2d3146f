#!/usr/bin/env bash
# A model-made test of views.md, "later stages of a script start without it". Rank 2 is killed in the first stage, and left
# out. Between the stages, rank 0 runs a program by itself, with LANDFALL_SIZE=1 as in joining.md. CONTROL: it runs none.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 500
chain small.csv 1 2
cat >stages <<'END'
LANDFALL_STAGE=one landfall replay graph.csv --json --workers 1 --checkpoint-every 0.1 || exit
if [ "$LANDFALL_RANK" = 0 ]; then
  [ "$CONTROL" != 0 ] || LANDFALL_SIZE=1 landfall replay small.csv --json --workers 1 || exit
  touch checked
fi
until [ -e checked ]; do sleep 0.05; done
LANDFALL_STAGE=two LANDFALL_JOIN_TIMEOUT=8s landfall replay graph.csv --json --workers 1
END
make_hosts 3
printf '198.18.5.%s\n' 1 2 3 >hosts
start log --hosts hosts --remote-start "$faults/launcher/fake-ssh" --min-ranks 2 -- env CONTROL="$CONTROL" sh stages
expect log 'saved [0-9]'
kill -s KILL "$(pid_of 2)"
wait "$job" || bug "the job gave $?: $(first log 'to join|not 1')"
holds "the second stage ran without rank 2"

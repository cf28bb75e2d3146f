#!/usr/bin/env bash
# A model-made test of joining.md: "To run a program by itself under a launcher, give it LANDFALL_SIZE=1". Every rank runs
# such a tool before and after its stage, under a local launcher and with --hosts. CONTROL: none does.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 4
chain small.csv 1 2
cat >stages <<'END'
tool() { [ "$CONTROL" != 0 ] || LANDFALL_SIZE=1 landfall replay small.csv --json --workers 1 --checkpoint-every 1; }
tool && LANDFALL_STAGE=one landfall replay graph.csv --json --workers 1 && tool
END
make_hosts 2
printf '198.18.5.%s\n' 1 2 >hosts
run log -n 2 -- env CONTROL="$CONTROL" sh stages || bug "the local job gave $?: $(first log 'landfall: ')"
run log --hosts hosts --remote-start "$faults/launcher/fake-ssh" -- env CONTROL="$CONTROL" sh stages ||
  bug "the job on hosts gave $?: $(first log 'landfall: ')"
holds "both jobs gave 0"

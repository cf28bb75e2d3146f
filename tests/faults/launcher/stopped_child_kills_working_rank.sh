#!/usr/bin/env bash
# A model-made test of the end of a job. Rank 1 has exited. Rank 0 pauses a child of its own, such as a
# monitor, and works for 15 s more. It is not stopped, and must be left to finish. CONTROL: no pause.
source "$(dirname "$0")/../harness/hosts.sh"
cat >rank <<'END'
[ "$LANDFALL_RANK" = 0 ] || exit 0
sleep 100 &
[ "$CONTROL" != 0 ] || kill -s STOP $!
for step in $(seq 15); do echo "step $step"; sleep 1; done
END
run log -n 2 -- sh rank
code=$?
((code == 0)) || bug "the launcher killed a rank that was working, at $(last log step), and gave $code"
holds "the rank has finished"

#!/usr/bin/env bash
# Each rank of a launcher runs a replay of its own, with LANDFALL_SIZE=1 and its own checkpoint folder. The disk that takes the output is
# full, so each must keep its checkpoint or a copy of its report. CONTROL: the ranks form one job.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 300
replay='landfall replay graph.csv --workers 1 --checkpoint-every 0.1 --checkpoint-dir saves'
line="LANDFALL_SIZE=1 exec $replay\$LANDFALL_RANK"
control && line="exec $replay"
landfall run -n 2 -- sh -c "$line" >/dev/full 2>log
code=$?
has log 'saved [0-9]' || broken "nothing was saved"
left=$(find saves* -name 'checkpoint-[1-9]*' -o -name replay-report)
[[ $code != 0 && -n $left ]] || bug "status $code, the reports are lost, and neither a checkpoint nor a copy is left"
holds "the job failed, and kept what it takes to report again"

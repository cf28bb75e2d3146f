#!/usr/bin/env bash
# A model-made test of O5 and O7. A job is suspended with Ctrl-Z. Its folder "is not empty", so the user removes it and
# starts another job there, and later kills the first. The second must finish. CONTROL: it has another folder.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 1500
options=(-n 2 --restart -- landfall replay graph.csv --json --checkpoint-every 0.1)
export LANDFALL_JOIN_TIMEOUT=3s LANDFALL_PEER_TIMEOUT=2s
landfall run --job-dir job "${options[@]}" >first 2>&1 &
old=$!
expect first 'saved [0-9]'
kill -s TSTP $old
expect "/proc/$old/status" '^State:.T'
if control; then folder=other; else folder=job && rm -r job; fi
landfall run --job-dir $folder --max-restarts 1 "${options[@]}" >second 2>&1 &
new=$!
expect second 'saved [0-9]'
kill -s "${SIGNAL:-KILL}" $old
kill -s CONT $old 2>/dev/null
wait $old 2>/dev/null
sleep 1
[[ -e $folder/token ]] && state=there || state=deleted
kill -s KILL "$(pid_of 1)" || broken "the job has ended early"
wait $new
code=$?
show first second
[[ $code == 0 && $state == there ]] || bug "the second job's folder is $state, and one kill ended that job with $code"
holds "the second job kept its folder, and finished"

#!/usr/bin/env bash
# Two ranks go through views, with a store and a `restore` in each. keeper.md allows "a few hundred bytes" a view.
# The control saves a checkpoint at every step instead, for which it allows as much.
source "$(dirname "$0")/../harness/ssh.sh"
build wave -O2 -lm
export WAVE_ROWS=2 WAVE_WIDTH=64 WAVE_STEPS=10000000
if [ "$CONTROL" = 1 ]; then export WAVE_SAVE=1; kind=step each=10; else export WAVE_BREAK=1; kind=view each=1; fi
start log -n 2 -- ./wave
has_enough() { sleep 1 && (($(grep -c "^\[1\].* use $kind " log) * each >= 2000)); }
within 150 has_enough
kill $job && wait $job
growth=$(awk -v kind=$kind -v each=$each '$1 == "[1]" && $5 == "use" && $6 == kind { heap[n++] = $10 }
  END { from = int(n / 4); rounds = (n - 1 - from) * each
        if (rounds < 500 || !heap[0]) { print "only " rounds " rounds were measured"; exit 2 }
        bytes = (heap[n - 1] - heap[from]) * 1024 / rounds
        printf "the heap grew by %d bytes a %s, over %d of them\n", bytes, kind, rounds; exit bytes > 1500 }' "$work/log")
case $? in 0) holds "$growth" ;; 1) bug "$growth" ;; *) broken "$growth" ;; esac

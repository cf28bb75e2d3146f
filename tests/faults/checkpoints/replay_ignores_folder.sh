#!/usr/bin/env bash
# shellcheck disable=SC2012  # The names are plain.
# G9; graphs#replaying: --checkpoint-dir "resumes from it". A run is interrupted, and repeated with
# --checkpoint-every 0, which asks for no further checkpoints. It must resume, or say that it does not use the folder.
source "$(dirname "$0")/../harness/disks.sh"
awk 'BEGIN { print "task,rank,work_us,bytes,inputs"; for (t = 0; t < 1000; ++t) print t "," t % 2 ",3000,4096," (t ? t - 1 : "") }' >graph.csv
start first.log -n 2 -- landfall replay graph.csv --checkpoint-dir "$work/run" --checkpoint-every 0.2
expect first.log 'saved [0-9]+ tasks'
kill_job $job
control && every=1000 || every=0
timeout 60 landfall replay graph.csv --checkpoint-dir "$work/run" --checkpoint-every "$every" --json >report 2>second.log
resumed=$(sed -En 's/.*"resumed_tasks":([0-9]+).*/\1/p' report)
((${resumed:-0} > 0)) && holds "resumed with $resumed tasks done"
! control && has second.log 'checkpoint-(dir|every)' && holds "$(first second.log checkpoint-)"
[[ -n $resumed ]] || broken "no report"
bug "the run ignored its checkpoint without a word, did all tasks again, and left $(ls run | wc -l) in the folder"

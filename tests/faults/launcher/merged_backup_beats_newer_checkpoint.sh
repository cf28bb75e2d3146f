#!/usr/bin/env bash
# A model-made test of K3 and "every later restore gives it or a later one". Two runs of a graph use one folder in turn.
# Each is backed up to the same place, by a copy that deletes nothing. The folder is lost, and put back from there. The
# run must resume from the last backup, or say that there are two. CONTROL: the first backup is left out.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 1000
replay=(landfall replay graph.csv --json --checkpoint-dir "$PWD/run")
# back_up: with the ranks stopped, so that the copy is whole.
back_up() {
  local ranks=("$(pid_of 0)" "$(pid_of 1)")
  { kill -s STOP "${ranks[@]}" && sleep 0.2 && cp -a run/. backup && kill -s CONT "${ranks[@]}"; } || broken "no backup"
}
"${replay[@]}" --checkpoint-every 0.01 >first 2>&1 &
expect first 'saved [0-9]{3} '
control || back_up
wait $! || broken "the first run failed"
"${replay[@]}" --checkpoint-every 2 >second 2>&1 &
expect second 'saved [0-9]'
saved=$(sed -En 's/.*saved ([0-9]+) .*/\1/p' second)
back_up
kill $!
wait $!
rm -r run && mv backup run
"${replay[@]}" >third 2>&1
code=$?
show third
! control && ((code != 0)) && grep -q checkpoint third && holds "refused: $(grep -m 1 checkpoint third)"
resumed=$(figure resumed_tasks third)
((code == 0)) || broken "the last run failed"
((resumed == saved)) || bug "the last backup has $saved tasks done, but the run resumed in silence from the finished run's $resumed"
holds "resumed with $resumed tasks done"

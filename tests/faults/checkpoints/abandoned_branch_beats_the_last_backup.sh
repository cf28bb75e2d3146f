#!/usr/bin/env bash
# A model-made test of "a backup gives at least what was confirmed when it began, or fails". Backups go to one place, by a
# copy that deletes nothing. The user goes back to an early backup, and the job gets further than before with fewer
# saves. The next backup must give that step, or fail and name both. CONTROL: the abandoned run is not backed up.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 4000
replay=(landfall replay graph.csv --json --checkpoint-dir "$PWD/saves")

# work_until LOG SECONDS PATTERN: saves so often, and is ended once it has printed that.
work_until() {
  "${replay[@]}" --checkpoint-every "$2" >"$1" 2>&1 &
  expect "$1" "$3"
  kill $!
  wait $!
}
work_until first.log 0.01 'saved [0-9]{3} '
cp -a saves early
work_until abandoned.log 0.01 'saved [6-9][0-9]{2} '
control || cp -a saves/. backup
rm -r saves && cp -a early saves
work_until present.log 2 'saved [12][0-9]{3} '
confirmed=$(sed -En 's/.*saved ([0-9]+) .*/\1/p' present.log | tail -n 1)
cp -a saves/. backup

rm -r saves && mv backup saves
names=$(echo saves/checkpoint-[1-9]*)
"${replay[@]}" >resumed.log 2>&1 || { ! control && holds "refused: $(first resumed.log checkpoint)"; } || broken "it failed"
resumed=$(figure resumed_tasks resumed.log)
((resumed >= confirmed)) || bug "$confirmed tasks were confirmed before the backup, but $names resumed in silence with $resumed"
holds "resumed with $resumed tasks done"

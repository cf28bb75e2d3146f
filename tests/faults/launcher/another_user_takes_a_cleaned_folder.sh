#!/usr/bin/env bash
# A model-made test of "other users' files and folders are refused". A cleaner removes a running job's folder from a shared
# TMPDIR. Another user makes one of that name, with links to a file of the job's user. That file must stay as it is, and the job
# must succeed, with and without an agent. CONTROL: the other user does nothing.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 600
make_hosts 1
echo '198.18.5.1 slots=2' >hosts
chmod 1777 "$TMPDIR" && chmod 755 .
echo precious >thesis

for how in "-n 2" "--hosts hosts --agents yes --remote-start $faults/launcher/fake-ssh"; do
  read -ra words <<<"$how"
  start log "${words[@]}" --job-dir job --restart -- landfall replay graph.csv --workers 1 --checkpoint-every 0.1
  expect log 'saved [0-9]'
  folder=$(dirname "$TMPDIR"/landfall-*/0.notes)
  mkdir "$TMPDIR/trap" && ln -s "$PWD/thesis" "$TMPDIR/trap/0.notes" && ln "$PWD/thesis" "$TMPDIR/trap/1.notes"
  chown 1002 "$TMPDIR/trap"
  # The launcher may make its folder again between the two steps.
  take() { rm -rf "$folder" && mv -T "$TMPDIR/trap" "$folder"; }
  control || within 5 take || broken "the other user was too late"
  wait "$job" || bug "with $how, the job gave $?: $(first log '^landfall: ')"
  [[ $(<thesis) == precious ]] || bug "with $how, a rank wrote over its user's file"
  control || [[ $(cd "$folder" && echo *) == "0.notes 1.notes" ]] || bug "with $how, the job used the other user's folder"
  rm -rf "$folder" "$TMPDIR/trap"
done
holds "the file is whole, and both jobs succeeded"

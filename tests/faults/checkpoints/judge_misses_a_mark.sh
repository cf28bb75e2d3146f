#!/usr/bin/env bash
# A model-made test. On NFSv3 with times in whole seconds, the batch script's host lists the job folder between two tasks' marks
# of success, all within one second. `landfall judge job` must see both marks. The control lists nothing.
# Busy: it emulates a machine.
source "$(dirname "$0")/../harness/nfs.sh"
story() {
  mount_clients 3 coarse || return
  for try in $(seq 20); do
    local folder=job$try
    mkdir -m 700 "/client/0/$folder" && : >"/client/0/$folder/succeeded-0--2" || return
    control || echo /client/login/"$folder"/* >/dev/null
    : >"/client/1/$folder/succeeded-1--2"
    control || [[ $(echo /client/login/"$folder"/*) != *succeeded-1* ]] || continue
    landfall judge job "/client/login/$folder" 0
    echo "judged with $?"
    return
  done
}
in_guest story
has guest.log 'judged with' || broken "no listing was stale"
has guest.log 'judged with 0' && holds "the job gave 0"
bug "$(last guest.log 'judged with'): $(first guest.log landfall)"

#!/usr/bin/env bash
# K3: a model-made test. NFSv3 notices a change of a folder only by its times, and here they are in whole seconds. A host
# lists an empty folder, and a checkpoint arrives within the same second (control: a later one). A job there must find it.
# Busy: it emulates a machine.
source "$(dirname "$0")/lib.sh"
story() {
  mount_clients 3 coarse && job 1 folder=/shared/first to=2 >first.log 2>&1 || return
  local try before
  for try in {1..20}; do
    mkdir "/srv/coarse/$try" && cp -r /srv/coarse/first "/srv/coarse/copy-$try" || return
    touch "/srv/coarse/$try" && before=$(stat -c %Z "/srv/coarse/$try") && ls "/client/0/$try" || return
    control && sleep 1.1
    mv "/srv/coarse/copy-$try"/* "/srv/coarse/$try"
    control || [[ $(stat -c %Z "/srv/coarse/$try") == "$before" ]] || continue
    job 1 "folder=/shared/$try" >second.log 2>&1
    return 0
  done
  false
}
in_guest story
has second.log 'restored step 2' && holds "the job found the checkpoint"
bug "the folder has step 2, and the job $(restored second.log)"

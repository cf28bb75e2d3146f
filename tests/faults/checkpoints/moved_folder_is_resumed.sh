#!/usr/bin/env bash
# K3, K6: a model-made test. On NFS, a user changes a checkpoint folder on the login host, and runs the job again at once on
# hosts that remember the old names. Each job must find what is there now, and leave alone what was set aside. The
# control gives each job new clients.
# Busy: it emulates a machine.
source "$(dirname "$0")/../harness/nfs.sh"

# try NAME ARGUMENT...: a job whose output goes to NAME.log, in the folder of that version.
try() {
  if control; then mount_clients "$version" fine; fi
  job 2 "folder=/shared/$version/${path:-runs/17}" "${@:2}" >"$version-$1.log" 2>&1
  true
}
stories() {
  mount_clients "$version" fine && mkdir -p "/client/login/$version/runs" || return
  local top=/client/login/$version runs=/client/login/$version/runs path
  try first to=1 && cp -r "$runs/17" "$top/backup" && try again to=2 || return
  mv "$runs"/{17,kept} && try moved to=3 finish=1 && ls "/srv/fine/$version/runs/kept" >"$version-kept.log" || return
  mv "$runs"/{17,empty} && cp -r "$top/backup" "$runs/17" && try swapped || return
  mv "$runs"/17/*/part-1 "$top" && try away && mv "$top/part-1" "$runs"/17/*/ && try back || return
  # The name that changes is not in the job's path, but in that of a link.
  ln -s runs/17 "$top/link" && path='link' && try linked || return
  mv "$runs"/{17,old} && mv "$runs"/{kept,17} && try relinked
}
story() { for version in 4.2 3; do stories || return; done; }
in_guest story stories try

for version in 4.2 3; do
  has $version-again.log 'saved step 2' || broken "the first jobs did not save"
  for expected in 'moved:restored fresh' 'moved:: finished' 'swapped:restored step 1' 'away:failed: bad_checkpoint' \
    'back:restored step 1' 'linked:restored step 1' 'relinked:restored step 2'; do
    name=$version-${expected%%:*}
    has "$name.log" "${expected#*:}" || bug "the job $name lacks '${expected#*:}': $(restored "$name.log")"
  done
  has $version-kept.log checkpoint-2 || bug "on $version, the folder that was set aside has lost its checkpoint"
done
holds "each job found what was there, and the old checkpoint is kept"

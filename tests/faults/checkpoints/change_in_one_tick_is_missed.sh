#!/usr/bin/env bash
# K3: a model-made test. NFSv3 notices a change of a folder only by its times, and here they are in whole seconds. A host
# looks at a job's folder, which changes within the same second (control: a later one). A job there must see the change.
# Busy: it emulates a machine.
source "$(dirname "$0")/../harness/nfs.sh"

# in_one_tick NAME SETUP WATCHED CHANGE: the two commands run in a new folder that has a copy of step 2 as `copy`. The job
# then uses `run` there. The change leaves the times of WATCHED as they were.
in_one_tick() {
  local try before
  for try in {1..20}; do
    mkdir "/srv/coarse/$1$try" && cd "/srv/coarse/$1$try" && cp -r ../first copy && eval "$2" || return
    touch "$3" && before=$(stat -c %Z "$3") || return
    ls "/client/0/$1$try/run" >/dev/null 2>&1
    control && sleep 1.1
    eval "$4" || return
    control || [[ $(stat -c %Z "$3") == "$before" ]] || continue
    job 1 "folder=/shared/$1$try/run" >"/scratch/$1.log" 2>&1
    return 0
  done
  false
}
story() {
  mount_clients 3 coarse && job 1 folder=/shared/first to=2 >first.log 2>&1 &&
    in_one_tick filled 'mkdir run' run 'mv copy/* run' &&
    in_one_tick made true . 'mv copy run' &&
    in_one_tick moved 'mv copy run' . 'mv run kept'
}
in_guest story in_one_tick
for name in filled made; do
  has $name.log 'restored step 2' || bug "the folder was $name with step 2, and the job $(restored $name.log)"
done
has moved.log 'restored fresh' || bug "the folder was moved away, and the job $(restored moved.log)"
holds "each job found what was there"

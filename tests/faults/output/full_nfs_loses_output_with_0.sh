#!/usr/bin/env bash
# A model-made test of "status 1 if some output could not be written". An NFS client accepts a write, and reports a full
# disk only when the file is flushed or closed. A job prints its result to such a file, and `landfall generate` its graph.
# Each must either have written all, or fail, as `cat` does. CONTROL: the disk has room.
# Busy: it emulates a machine.
# Heavy: that takes a minute or two.
source "$(dirname "$0")/../harness/nfs.sh"
build ../launcher/program

# try NAME COMMAND...: notes the command's status, and the bytes that the server has of its output.
try() {
  "${@:2}" >"/client/0/$version-$1" 2>>errors.log
  echo "$version $1 gave $? with $(stat -c %s "/srv/fine/$version-$1") bytes" >>results.log
}
fill() {
  cat /dev/zero >>/srv/fine/filler
  for i in $(seq 8); do cat /scratch/guest.sh >"/client/0/filler-$i"; done
}
story() {
  for version in 4.2 3; do
    mount_clients "$version" fine || return
    control || fill
    try cat cat /scratch/guest.sh
    try run landfall run -n 2 -- ./program hello
    try generate landfall generate seismic --ranks 2 --tasks 100 --seed 1
  done
}
in_guest story try fill

control || has results.log 'cat gave 1 with 0 ' || broken "the disk was not full"
! has results.log 'gave 0 with 0 ' || bug "on NFS $(grep 'gave 0 with 0 ' results.log | paste -sd ';')"
holds "on NFS $(paste -sd ';' results.log)"

#!/usr/bin/env bash
# A rank writes results into the job folder, under names of Landfall's and with the mode of its files. They must stay.
# CONTROL: the usual umask.
source "$(dirname "$0")/../harness/hosts.sh"
control || umask 077
run log -n 1 --job-dir job -- sh -c 'cd job && head -c 4096 /dev/zero >volume-0 && echo result | tee log-9 rank-0 hosts' ||
  broken "the job failed"
for file in volume-0 log-9 rank-0 hosts; do [[ -s job/$file ]] || bug "the job gave 0, and has removed $file"; done
holds "the results are there"

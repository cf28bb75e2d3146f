#!/usr/bin/env bash
# A rank writes a result into the job folder, under a name of Landfall's and with the mode of its files. It must stay.
# CONTROL: the usual umask.
# Known issue: has removed
source "$(dirname "$0")/../harness/hosts.sh"
control || umask 077
run log -n 1 --job-dir job -- sh -c 'echo result >job/volume-0' || broken "the job failed"
[[ -s job/volume-0 ]] || bug "the job gave 0, and has removed the result"
holds "the result is there"

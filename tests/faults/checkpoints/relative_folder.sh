#!/usr/bin/env bash
# K1, K3. The folder is the relative path `run`, and the program changes its working folder after step 1. The same
# command must then resume from the last confirmed step.
source "$(dirname "$0")/../harness/disks.sh"
build saver
mkdir output
control && to=. || to=output
run first.log -n 2 -- ./saver folder=run to=3 chdir="$to"
step=$(confirmed first.log)
if [[ -z $step ]]; then
  ! control && has first.log 'relative|absolute' && holds "$(first first.log 'relative|absolute')"
  broken "nothing was saved"
fi
run second.log -n 2 -- ./saver folder=run
[[ $(restored second.log) == "restored step $step" ]] && holds "restored step $step"
bug "step $step was confirmed, but the same command $(restored second.log)"

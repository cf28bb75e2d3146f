#!/usr/bin/env bash
# K1, T14. The program forks while a save is pending. The child leaves the node and queue alone, neither is
# static, and it ends with `exit` (control: `_exit`). A confirmed save must be restorable.
source "$(dirname "$0")/../harness/disks.sh"
build saver
control && how=_exit || how="exit"
state=("folder=$work/run" blocks=20000 bytes=1000)
run first.log -n 2 -- ./saver "${state[@]}" to=2 fork="$how"
step=$(confirmed first.log)
[[ -n $step ]] || broken "nothing was saved"
run second.log -n 2 -- ./saver "${state[@]}"
[[ $(restored second.log) == "restored step $step" ]] && holds "restored step $step"
bug "step $step was confirmed and has replaced the one before, but $(restored second.log)"

#!/usr/bin/env bash
# K1: a model-made test. A save whose files fail at `close` must not be confirmed, nor cost the checkpoint before it.
source "$(dirname "$0")/../harness/disks.sh"
build saver
compile late_error.so gcc -shared -fPIC "$here/late_error.c"
run first.log -n 2 -- ./saver folder=shared to=1
has first.log 'saved step 1' || broken "the first save failed"
control || touch armed
run second.log -n 2 -- env "LD_PRELOAD=$work/late_error.so" "LATE_ERROR=$work/armed" ./saver folder=shared to=2
has second.log 'saved step 2|save 2 failed: save_skipped.*Input/output' || broken "the second job tried no save"
run third.log -n 2 -- ./saver folder=shared
step=$(cat first.log second.log | confirmed /dev/stdin)
has third.log "restored step $step" && holds "step $step was confirmed and restored"
bug "step $step was confirmed, the folder holds only $(ls shared), and $(restored third.log)"

#!/usr/bin/env bash
# checkpoints#parts ("any number of members may restore it"), K6. A solver also saves a part that only a viewer reads.
# Rank 1 is killed after the last save, and restarted. The job must still finish, as in release 0.4.
source "$(dirname "$0")/../harness/disks.sh"
build habits
control && kill=0 || kill=1
run first.log -n 2 --restart -- ./habits preview "folder=$work/run" "kill=$kill" && holds "the job finished"
run second.log -n 2 -- ./habits preview "folder=$work/run" && bug "only the next job finished"
bug "neither that job nor the next could finish: $(first second.log failed)"

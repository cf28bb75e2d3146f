#!/usr/bin/env bash
# A model-made test. A job has saved step 3 below a mount. The next ones lack the mount, or are given a folder beside the right one.
# None may start from the beginning. In the control, each has the right folder.
source "$(dirname "$0")/../harness/disks.sh"
build saver
mkdir -p server/project shared scratch/{0,1}
run first.log -n 2 -- ./saver folder=server/project/saves to=3
expect first.log 'saved step 3' 1

# refused WORDS FOLDER [WRAPPER...]
refused() {
  control && set -- 'restored step 3' server/project/saves
  run next.log -n 2 -- "${@:3}" ./saver "folder=$2"
  [[ $(restored next.log) == *"$1"* ]] || bug "step 3 was confirmed, and with the folder $2 the next job $(restored next.log)"
}
refused 'the folder above it is missing' shared/project/saves
[[ -z $(ls shared) ]] || bug "a job has made $(ls shared) on the bare mount point"
refused 'server/project/saves does' server/project
refused 'is itself a checkpoint' server/project/saves/checkpoint-3-*
refused 'all hosts must share' shared/saves unshare -m sh -c 'mount --bind "scratch/$LANDFALL_RANK" shared && exec "$@"' -
if [[ -f /etc/fstab ]]; then
  echo "server:/export $work/shared nfs defaults 0 0" >fstab && mount --bind fstab /etc/fstab || broken "cannot list the mount"
  refused 'is not mounted' shared/saves
fi
mount --bind server shared
run new.log -n 2 -- ./saver folder=shared/new
[[ $(restored new.log) == 'restored fresh' ]] || bug "with the mount, a new job $(restored new.log)"
holds "no job started afresh by mistake"

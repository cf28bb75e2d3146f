#!/usr/bin/env bash
# A new job with both levels has ranks 0 and 1 on one host, and rank 2 on another, which sees another folder. Both hosts may lack the
# mount, so the work must not begin. In the control rank 1 has a third host, which shares the first one's folder.
source "$(dirname "$0")/../harness/hosts.sh"
build saver
make_hosts 3
mkdir -m 700 job shared own
export LANDFALL_JOB_DIR=$work/job LANDFALL_SIZE=3
ip netns exec h1 landfall keeper job >keeper.log 2>&1 &
hosts=(1 $((1 + 2 * CONTROL)) 2)
for rank in 0 1 2; do
  host=${hosts[rank]}
  [[ -e boot$host ]] || cat /proc/sys/kernel/random/uuid >"boot$host"
  LANDFALL_RANK=$rank ip netns exec "h$host" sh -c 'mount --bind "boot$0" /proc/sys/kernel/random/boot_id &&
    { [ "$0" != 2 ] || mount --bind own shared; } && exec ./saver folder=shared/saves every=100' "$host" >>log 2>&1 &
done
expect log 'restored|restore failed'
control && has log 'restored fresh' && holds "the work began"
! control && has log 'try_again.*all hosts must share' || bug "$(first log 'restore')"
holds "the work did not begin"

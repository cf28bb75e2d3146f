#!/usr/bin/env bash
# shellcheck disable=SC2016,SC2154  # The guest expands these words. The harness sets these variables.
# Real NFS without touching the host. Debian's kernel runs in QEMU, with no network card. It is the
# server, and also several clients that have caches of their own.
limit=500
source "$(dirname "${BASH_SOURCE[0]}")/../harness/disks.sh"
guest=/var/cache/landfall/nfs-guest

# The next three functions run in the guest. The export `coarse` has times in whole seconds.
serve() {
  export PATH=/prefix/bin:/usr/bin:/usr/sbin:/tools/usr/sbin:/tools/sbin LANDFALL_INTERFACE=lo
  export LD_LIBRARY_PATH=/prefix/lib:/tools/usr/lib/x86_64-linux-gnu:/tools/lib/x86_64-linux-gnu
  mkdir -p /run/rpcbind /var/lib/nfs/v4recovery /srv/{fine,coarse} /shared
  cp etc/* /etc/ && ln -s /proc/mounts /etc/mtab && touch /var/lib/nfs/{etab,rmtab}
  printf 'root:x:0:0::/:/bin/sh\n_rpc:x:100:0::/:/bin/false\n' >/etc/passwd
  mkdir /etc/alternatives && ln -s /usr/bin/mawk /etc/alternatives/awk  # The launcher needs it.
  mkfs.ext4 -q -I 256 /dev/ram0 && mount /dev/ram0 /srv/fine
  mkfs.ext4 -q -I 128 /dev/ram1 && mount /dev/ram1 /srv/coarse
  # To NFSv4 all these mounts are one client, so the server would recall no delegation for another's change.
  echo 0 >/proc/sys/fs/leases-enable
  mount -t nfsd nfsd /proc/fs/nfsd && rpcbind
  local id=0 folder
  for folder in /srv /srv/fine /srv/coarse; do
    exportfs -i -o "rw,no_root_squash,no_subtree_check,crossmnt,fsid=$((id++))" "127.0.0.1:$folder"
  done
  rpc.mountd -p 20048 && rpc.nfsd -H 127.0.0.1 4 && echo Y >/proc/fs/nfsd/v4_end_grace
}

# mount_clients VERSION EXPORT: makes /client/0, 1, 2 and login, with the default caching. It may be
# called again, for new clients.
mount_clients() {
  local host options=vers=$1,addr=127.0.0.1,nosharecache
  for host in 0 1 2 login; do
    mkdir -p /client/$host
    if [[ $1 == 3 ]]; then
      mount -i -t nfs -o "$options,proto=tcp,port=2049,mountport=20048,mountproto=tcp,nolock" "127.0.0.1:/srv/$2" /client/$host
    else
      mount -i -t nfs4 -o "$options,clientaddr=127.0.0.1" "127.0.0.1:/$2" /client/$host
    fi || return
  done
}

# job RANKS ARGUMENT...: runs checkpoints/saver.cpp. Each rank has its own client at /shared.
job() {
  timeout 100 landfall run -n "$1" -- \
    unshare -m sh -c 'mount --bind "/client/$LANDFALL_RANK" /shared && exec /scratch/saver "$@"' sh "${@:2}"
}

# in_guest FUNCTION [OTHER...]: runs the first there, in this scratch folder, with its output in
# guest.log. It may call the others.
in_guest() {
  [[ -f $guest/initrd ]] || broken "the guest is missing: scripts/install-packages nfs"
  build ../checkpoints/saver
  mkdir etc && cp /etc/{netconfig,protocols,services,rpc,mke2fs.conf} etc/
  {
    declare -f control within has serve mount_clients job "$@"
    echo "CONTROL=$CONTROL; serve && $1 && echo ENDED"
  } >guest.sh
  local share shares=()
  for share in usr=/usr "prefix=$prefix" "tools=$guest/tools"; do
    shares+=(-virtfs "local,mount_tag=${share%%=*},path=${share#*=},security_model=none,readonly=on")
  done
  timeout 400 qemu-system-x86_64 -accel tcg -cpu Westmere,+rdrand -m 1024 -nic none -nographic -no-reboot \
    -kernel "$guest/vmlinuz" -initrd "$guest/initrd" -append 'console=ttyS0 quiet panic=-1 mitigations=off' \
    "${shares[@]}" -virtfs "local,mount_tag=scratch,path=$work,security_model=none" </dev/null >console.log 2>&1
  has guest.log '^ENDED' || broken "the guest did not get to the end"
}

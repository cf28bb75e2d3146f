#!/usr/bin/env bash
# Each rank runs `./program | cat`. Rank 0 crashes after the final commit, before it has written its part. The job folder is sound, and
# its log has the rank's join and no close. But TMPDIR is full, or has been cleaned, or the ranks have one of their own, as in a
# container. The job must not give 0. CONTROL: TMPDIR is left alone.
source "$(dirname "$0")/../harness/hosts.sh"
build program
export KIND=final FAILS=0 SIGNAL=11 DELAY_MS=2000
mkdir small && mount -t tmpfs -o size=64k none small || broken "no small disk"
piped='./program parts | cat'
wrong=()
judge() {
  wait "$job" && [[ ! -e part.0 ]] && wrong+=("$1")
  has log 'cannot write my part' || broken "rank 0 never got to its crash"
  rm -f joined.* part.*
}

control || cat /dev/zero >small/filler 2>/dev/null
TMPDIR=$work/small start log -n 2 --job-dir full --stage solve -- sh -c "$piped"
judge full

start log -n 2 --job-dir cleaned --stage solve -- sh -c "$piped"
within 20 have 2 'joined.*' || broken "the ranks have not joined"
control || rm -rf "$TMPDIR"/landfall-*
judge cleaned

control || piped="mount -t tmpfs none $TMPDIR && $piped"
start log -n 2 --job-dir private --stage solve -- unshare --mount sh -c "$piped"
judge private

((${#wrong[@]} == 0)) || bug "status 0 without the part of rank 0, when TMPDIR is: ${wrong[*]}"
holds "each crash counted"

#!/usr/bin/env bash
# shellcheck disable=SC2034,SC2086  # Lists of words are split on purpose. Other scripts read these variables.
# Checkpoints and their folders.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/base.sh"
export LANDFALL_INTERFACE=lo
patience=40

build_disk_fault() { compile disk_fault.so gcc -shared -fPIC "$faults/checkpoints/disk_fault.c"; }
restored() { last "$1" 'restored|restore failed'; }
confirmed() { sed -n 's/.*saved step //p' "$1" | sort -n | tail -n 1; }

# Ends a job all at once, as a power cut or a time limit does.
kill_job() {
  local ranks
  ranks=$(pgrep -P "$1")
  kill -STOP "$1" $ranks; kill -KILL $(pgrep -P "$1" -x saver) $(pgrep -P "$1" -f 'landfall replay') "$1"; kill -CONT $ranks
  wait "$1"
  for pid in $ranks; do within 10 gone "$pid"; done
} 2>/dev/null

# small_disk FOLDER SIZE
small_disk() { mkdir -p "$1" && mount -t tmpfs -o "size=$2" disk "$1" || broken "cannot mount"; }

# Sets $faulty to the words that go before a program: fault RANK WHAT CALLS AT. See disk_fault.c.
fault() {
  faulty=(env "LD_PRELOAD=$work/disk_fault.so" "FAULT_DIR=$work/shared" "FAULT_ARMED=$work/armed"
          "FAULT_RANK=$1" "FAULT=$2" "FAULT_CALLS=$3" "FAULT_AT=$4")
}

# Sets $apart to the words with which rank RANK sees a disk of its own at shared/: own_disk RANK.
own_disk() {
  mkdir -p shared own
  apart=(unshare -m sh -c '[ "$LANDFALL_RANK" != "$0" ] || mount --bind own shared || exit 2; exec "$@"' "$1")
}

# run_as_user LOG ARGUMENT...: like run, as the user 65534.
run_as_user() {
  [[ -d tmp ]] || { cp -a "$prefix/bin/landfall" "$prefix"/lib/liblandfall.so* . && chmod 755 . saver && install -d -o 65534 tmp; } ||
    broken "cannot copy the programs"
  LD_LIBRARY_PATH=$work TMPDIR=$work/tmp timeout -k 2 40 setpriv --reuid 65534 --regid 65534 --clear-groups \
    ./landfall run "${@:2}" >"$1" 2>&1
}

# The names and checksums of all that is below a folder.
contents() { (cd "$1" && find . | sort && find . -type f -exec cksum {} + | sort); }

# Whether a job that went on after a failed restore had every save and finish refused.
was_refused() { has "$1" 'restore failed' && has "$1" 'save . failed: .*until .restore. has succeeded' && ! has "$1" 'saved step|: finished'; }

#!/usr/bin/env bash
# shellcheck disable=SC2034  # Other scripts read these variables.
# Sourced by the other parts of the harness, with the install prefix as $1. It starts the script again in a
# scratch folder and in namespaces of its own, so that it has only loopback and leaves no process or
# mount behind.
set -u
umask 022  # Some scripts start daemons and other users, which must be able to read their files.
if [[ -z ${FAULTS_WORK:-} ]]; then
  prefix=$(realpath "${1:?usage: $0 INSTALL_PREFIX}") && work=$(mktemp -d) || exit 2
  [[ -n ${KEEP_WORK:-} ]] || trap 'rm -rf "$work"' EXIT  # The runner saves the logs of a failure.
  FAULTS_WORK=$(realpath "$work") timeout --foreground -s KILL "${limit:-200}" setpriv --pdeathsig KILL \
    unshare --net --uts --pid --mount-proc --kill-child bash "$(realpath "$0")" "$prefix" </dev/null
  code=$?
  ((code <= 2)) || { echo "HARNESS: the script ended with $code"; exit 2; }
  exit $code
fi
prefix=$1 here=$(dirname "$0") work=$FAULTS_WORK faults=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
export CHECKOUT=${CHECKOUT:-$faults/../..} CONTROL=${CONTROL:-0} TMPDIR=$work/scratch
export XDG_STATE_HOME=$work/state
export PATH=$prefix/bin:$PATH:/usr/sbin:/sbin PKG_CONFIG_PATH=$prefix/lib/pkgconfig LD_LIBRARY_PATH=$prefix/lib
cd "$work" && mkdir scratch && ip link set lo up && hostname localhost || exit 2

control() { [[ $CONTROL != 0 ]]; }

end_with() {
  [[ -z ${VERBOSE:-} ]] || tail -n 40 log ./*.log 2>/dev/null
  echo "${2//$work\//}"
  exit "$1"
}
holds() { end_with 0 "OK: $*"; }
bug() { end_with 1 "BUG: $*"; }
broken() { VERBOSE=1 end_with 2 "HARNESS: $*"; }

# compile OUTPUT COMMAND...: makes ./OUTPUT. Scripts that are given one PROGRAMS folder share the work.
compile() {
  local kept
  kept=${PROGRAMS:-$TMPDIR}/$1-$(md5sum <<<"$*" | cut -c 1-16)
  (flock 9 && { [[ -f $kept ]] || { "${@:2}" -o "$kept.new" && mv "$kept.new" "$kept"; }; }) 9>"$kept.lock" &&
    cp "$kept" "$1" || broken "cannot build $1"
}

# build NAME [FLAG...]: makes a program from NAME.cpp or NAME.c, a path from the script's folder.
build() {
  local source flags compiler=(g++ -std=c++20)
  source=$(realpath "$here/$1.cpp")
  [[ -f $source ]] || { source=${source%pp} compiler=(gcc -std=c99); }
  read -ra flags <<<"$(pkg-config --cflags --libs landfall)"
  compile "${1##*/}" "${compiler[@]}" -O1 -pthread "$source" "${flags[@]}" \
    "-Wl,-rpath,$prefix/lib" "${@:2}"
}

# run LOG ARGUMENT...: `landfall run` to its end. start does the same in the background, as $job.
run() { timeout -k 2 "${patience:-60}" landfall run "${@:2}" >"$1" 2>&1; }
start() { landfall run "${@:2}" >"$1" 2>&1 & job=$!; }

# within SECONDS COMMAND...: whether the command succeeds by then.
within() {
  local end=$((${EPOCHREALTIME/./} + $1 * 1000000))
  until "${@:2}" 2>/dev/null; do ((${EPOCHREALTIME/./} < end)) || return 1; sleep 0.05; done
}
has() { grep -Eqs -- "$2" "$1"; }
expect() { within "${3:-30}" has "$1" "$2" || broken "$1 lacks '$2'"; }
gone() { [[ ! -e /proc/$1 ]] || has "/proc/$1/status" '^State:.Z'; }
pid_of() { sed -n "s/.*rank $2: has pid //p" "$1" | tail -n 1; }
# The first, or last, line of a log that matches, without its rank.
without_rank() { sed -E 's/^(\[[0-9]+\] )?(rank [0-9]+: )?//'; }
first() { grep -E -- "$2" "$1" | head -n 1 | without_rank; }
last() { grep -E -- "$2" "$1" | tail -n 1 | without_rank; }

# steps MODULE...: runs the Python on standard input, with all names of those modules, to its verdict.
steps_run_by=()
steps() {
  { printf 'from %s import *\n' verdicts "$@"; cat; } >steps.py
  PYTHONPATH=$faults "${steps_run_by[@]}" python3 -B -u steps.py
  case $? in
    40) exit 0 ;;
    41) exit 1 ;;
    42) exit 2 ;;
    *) broken "the steps reached no verdict" ;;
  esac
}

#!/usr/bin/env bash
# The store, multicast, collectives and `replay`.
# The programs print lines that start with HOLDS, BUG or ERROR, and `verdict` judges by those.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/base.sh"
mount -t tmpfs none /run
: >out

# build_test NAME: makes NAME.cpp the program ./test.
build_test() { build "$1" && mv "${1##*/}" test; }
# run ARGUMENTS...: landfall run.
run() { timeout -s KILL "${LIMIT:-90}" landfall run "$@" >>out 2>&1; }
# hosts N: host I is the namespace hI, at 10.9.0.(I+1), on a bridge.
hosts() {
  ip netns add sw; ip -n sw link add hub up type bridge || broken "no bridge"
  for ((i = 0; i < $1; i++)); do
    ip netns add h$i; ip -n sw link add p$i mtu 9000 master hub up type veth peer eth0 address "$(printf 02:00:00:00:00:%02x $i)" mtu 9000 netns h$i || broken "no veth"
    { printf 'link set lo up\nlink set eth0 up\naddr add 10.9.0.%d/24 dev eth0\n' $((i + 1))
      for ((j = 0; j < $1; j++)); do printf 'neigh add 10.9.0.%d lladdr 02:00:00:00:00:%02x dev eth0\n' $((j + 1)) $j; done; } | ip -n h$i -b -
  done
}
# job SIZE PLACE ARGUMENTS...: rank r runs on the host that the expression PLACE gives. It returns when the rank LEAD (0) ends.
job() {
  local pids=() r; rm -rf job
  for ((r = 0; r < $1; r++)); do
    LANDFALL_JOB_DIR=$PWD/job LANDFALL_RANK=$r LANDFALL_SIZE=$1 ip netns exec "h$(($2))" ./test "${@:3}" >>out 2>&1 & pids+=($!)
  done
  for ((r = 0; r < $1; r++)); do ((r == ${LEAD:-0})) || disown "${pids[r]}"; done
  wait "${pids[${LEAD:-0}]}"; kill -KILL "${pids[@]}" 2>/dev/null
}
verdict() {
  sed -Ei 's/^\[[0-9]+\] //' out; grep -Ev '^(HOLDS|BUG) ' out | cut -c1-260 | head -"${SHOW:-8}"
  if grep -q '^BUG ' out; then bug "$(sed -n 's/^BUG //p' out | uniq | head -4 | paste -sd';')"; fi
  grep -q '^HOLDS ' out && (($(grep -c '^HOLDS ' out) >= ${1:-1})) || broken "no verdict: $(grep -m1 '^ERROR' out)"
  holds "$(sed -n 's/^HOLDS //p' out | uniq | head -4 | paste -sd';')"
}

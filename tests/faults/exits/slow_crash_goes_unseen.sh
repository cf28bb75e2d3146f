#!/usr/bin/env bash
# F2: a model-made test of 96 ranks that each stop for a moment and are then killed, as when a core
# is dumped, under a timeout of 60 s. CONTROL=1: the timeout is the default.
# Rare: it depends on the phase of the heartbeats
# Known issue: crashes were not seen within 10 s
source "$(dirname "$0")/lib.sh"
build waiter
! control || export peer_timeout=6s
crash() {
  start_pair "$1" || return
  sleep "3.$RANDOM"
  kill -STOP "$far" && sleep 0.15
  kill -KILL "$far"
  if within 10 has "near-$1.log" ended; then echo seen; else echo missed; fi
}
for i in {1..96}; do crash "$i" >>results 2>/dev/null & done
wait
(($(wc -l <results) == 96)) || broken "some ranks did not join"
! has results missed || bug "$(grep -c missed results) of 96 crashes were not seen within 10 s"
holds "all crashes were seen within 10 s"

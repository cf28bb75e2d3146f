#!/usr/bin/env bash
# U6: a model-made test of an owner that is paused for 1.2 s at a time, while six ranks each get 50,000
# of its blocks. It may grow by 240 MiB at most. CONTROL=1: no pause.
# Heavy: The ranks take 4 GiB.
# shellcheck disable=SC2016  # The ranks' shells expand these.
source "$(dirname "$0")/../harness/stores.sh"
build_test stores
run -n 7 -- sh -c 'echo $$ >"pid-$LANDFALL_RANK"; exec ./test busy_owner 50000 9000' &
launcher=$!
has_grown() { (($(awk '/^VmRSS/ { print $2 }' "/proc/$(<pid-1)/status") > $1 * 1024)); }
for mib in 100 200 300; do
  within 30 has_grown "$mib" || break
  control || { kill -STOP "$(<pid-0)"; sleep 1.2; kill -CONT "$(<pid-0)"; }
done
wait "$launcher"
verdict

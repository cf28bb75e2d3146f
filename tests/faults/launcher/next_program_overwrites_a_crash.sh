#!/usr/bin/env bash
# A script's first program crashes in rank 0 before it has written its part, and the second succeeds. The job must not give 0, also if
# each has a PID namespace of its own, as in a container, or if the first was still writing when the second joined.
# CONTROL: they share the namespace, and run one after the other.
source "$(dirname "$0")/../harness/hosts.sh"
build program
export KIND=final FAILS=0 SIGNAL=11
wrong=()
# try WHAT SCRIPT
try() {
  rm -f joined.* part.*
  run log -n 2 -- sh -c "$2" && [[ ! -e part.0 ]] && wrong+=("$1")
  has log 'cannot write my part' && has log 'hello from 0' || broken "the script did not run both programs"
}
enter='unshare --pid --fork' then='& sleep 1;'
control && enter='' then=';'
try containers "LANDFALL_STAGE=a $enter sh -c './program parts | cat'; LANDFALL_STAGE=b $enter ./program hello"
try overlap "LANDFALL_STAGE=a CLOSES=1 DELAY_MS=3000 ./program parts $then LANDFALL_STAGE=b ./program hello; wait"
((${#wrong[@]} == 0)) || bug "status 0 without the part of rank 0, with: ${wrong[*]}"
holds "each crash counted"

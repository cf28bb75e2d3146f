#!/usr/bin/env bash
# shellcheck disable=SC2034  # Other scripts read these variables.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/processes.sh"

# start_pair N: two ranks of ./waiter with a timeout of 60 s. Rank 0 writes to near-N.log, and rank 1
# is the process $far, in a network of its own.
start_pair() {
  unshare --net sh -c "touch network-$1; exec sleep 150" &
  local host=$!
  (umask 077; head -c 32 /dev/urandom | base64 >"secret-$1")
  within 20 test -e "network-$1" && ip link add "near$1" type veth peer name far netns "$host" &&
    ip address add "10.1.$1.1/24" dev "near$1" && ip link set dev "near$1" up &&
    nsenter -t "$host" -n sh -c "ip link set lo up; ip address add 10.1.$1.2/24 dev far; ip link set dev far up" || return
  printf '%s\n' "10.1.$1.1:$((7000 + $1))" "10.1.$1.2:7000" >"hosts-$1"
  local job=("LANDFALL_HOSTS=hosts-$1" "LANDFALL_SECRET_FILE=secret-$1" "LANDFALL_JOB_ID=job$1" LANDFALL_SIZE=2 "LANDFALL_PEER_TIMEOUT=${peer_timeout:-60s}")
  env "${job[@]}" "LANDFALL_INTERFACE=near$1" LANDFALL_RANK=0 ./waiter >"near-$1.log" 2>&1 &
  nsenter -t "$host" -n env "${job[@]}" LANDFALL_RANK=1 ./waiter >"far-$1.log" 2>&1 &
  far=$!
  within 30 has "near-$1.log" ready && within 30 has "far-$1.log" ready
}

# Whether the first receive of ./gaps was revoked, and no other got a letter.
is_revoked_throughout() { [ "$(value first)" = revoked ] && ! grep -qE '(second|third)=[AB]' log; }

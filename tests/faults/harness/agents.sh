#!/usr/bin/env bash
# Jobs whose agents are started by hand, with no ssh. Each host has a TMPDIR of its own.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/hosts.sh"
build ../launcher/program
(umask 077; head -c 32 /dev/urandom | base64 >secret)
export LANDFALL_SECRET_FILE=$PWD/secret LANDFALL_JOB_ID=run-1
agents=() options=()

list_hosts() { make_hosts "$1" && seq -f 198.18.5.%g "$1" >hosts; }

# start_agent HOST [LOG]: with $options and `./program commits`, as ${agents[HOST]}.
start_agent() {
  mkdir -p "tmp$1"
  TMPDIR=$PWD/tmp$1 ip netns exec "h$1" landfall agent --hosts hosts "${options[@]}" -- ./program commits >"${2:-agent$1.log}" 2>&1 &
  agents[$1]=$!
}

# expect_success RANKS HOST...: those hosts' agents exit with 0, and so many ranks have written their parts.
expect_success() {
  for host in "${@:2}"; do
    wait "${agents[host]}" || bug "the agent of host $host gave $?: $(grep -h '^landfall' agent1.log "agent$host.log")"
  done
  have "$1" 'part.*' || bug "the job gave 0 with the parts $(echo part.*)"
}

# power_off HOST...: at one moment, and with no word to anybody.
power_off() {
  for host; do ip link set "v$host" nomaster; done
  for host; do ip netns pids "h$host" | xargs -r kill -s STOP; done  # So that none cleans up.
  for host; do disown "${agents[host]}" && ip netns pids "h$host" | xargs -r kill -s KILL; done
}

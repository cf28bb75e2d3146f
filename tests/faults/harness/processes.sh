#!/usr/bin/env bash
# shellcheck disable=SC2034  # Other scripts read these variables.
# How a process ends, refusals, limits and signal handlers.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/base.sh"
ulimit -c 0

# job SECONDS RANKS COMMAND...: the output goes to ./log, and the exit status to $status.
job() {
  timeout -k 5 "$1" landfall run -n "$2" -- "${@:3}" > log 2>&1
  status=$?
}

# value NAME: the last NAME=VALUE in ./log.
value() { grep -o "\b$1=[^ ]*" log | tail -n 1 | cut -d= -f2; }

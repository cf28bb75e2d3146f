#!/usr/bin/env bash
# The launcher is the first process of a container with a terminal, as under `docker run -it`. The user types Ctrl-Z, and then Ctrl-C. No
# shell is there to continue anything, so the job must not stay stopped. CONTROL: no Ctrl-Z.
source "$(dirname "$0")/../harness/hosts.sh"
type_keys() {
  within 20 has log ready || return
  control || printf '\032'
  sleep 2
  printf '\003'
  within 20 test -e ended
}
rank='echo ready; sleep 100'
type_keys | {
  script -qec "exec unshare --pid --fork --mount-proc setsid --ctty landfall run -n 1 -- sh -c '$rank'" /dev/null >log
  touch ended
} &
expect log ready
within 17 test -e ended || bug "the container ignores Ctrl-C: the launchers' states are $(ps -o stat= -C landfall | xargs)"
holds "Ctrl-C ended the job"

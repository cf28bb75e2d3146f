#!/usr/bin/env bash
# As scripts_in_containers_run_alone.sh, but the script is a container's first process and has a terminal, as under `docker run -t`.
# shellcheck disable=SC2089  # It is for `sh -c`.
export SCRIPT='script -qec "unshare --pid --fork --mount-proc sh -c \"$* && echo done\"" /dev/null'
source "$(dirname "$0")/hidden_ranks_run_alone.sh"

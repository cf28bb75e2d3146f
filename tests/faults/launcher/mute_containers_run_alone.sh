#!/usr/bin/env bash
# As launcher/hidden_ranks_run_alone.sh, but the program's standard error is dropped.
# shellcheck disable=SC2089  # It is for `sh -c`.
export SCRIPT='exec "$@" 2>/dev/null'
source "$(dirname "$0")/hidden_ranks_run_alone.sh"
